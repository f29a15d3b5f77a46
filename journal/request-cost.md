# The cost of a hot variant's request

## Problem

A durable, audited hot variant should cost 0.15 ms of service CPU at 4,000/s and 1.0 ms at 400/s. With the
[write-ahead log](write-ahead-log.md) it cost 1.8 and 2.9 ms, and no profile had been taken.

## Method

`fedvar bench --scenario hot-variants --rate R --idle-s 4` on `full` at `--scale 0.05`, with 3 coordinators on ext4, in a build without LTO.
CPU is that of the processes in 5 to 8 s of the steady phase, less the idle CPU. The 32 cores had a load average of 50 to 190, so single runs differ
by 25%. Builds were therefore compared in concurrent runs with one seed. Profiles are from `perf record --call-graph dwarf`.

## Profile

I expected syncs, wakeups and the barrier. At 4,000/s the kernel had 10% of the coordinators' samples, and `fdatasync` 1.5 to 4%. The rest is flat.

| Part | Share after the changes below |
| --- | --- |
| The lookup in a hot block | 20%, of which the search for composites is 11 |
| The document: encoding, compression, decoding and JSON | 14% |
| The plan | 11% |
| Admission and the other steps of a submission | 10% |
| The merge and the answer | 9% |
| HTTP and authentication | 9%; 13 to 16% before |
| Loading blocks | 5% |
| Raft and the other control work | 5% |
| The log and its calls | 4% |

Across these, `memmove` has 6% and the allocator 5%, mostly in cache misses. The driver takes 0.05 to 0.07 ms a query, which is 3 cores at 50,000/s.

## What each change gained

Coordinators' CPU in µs a query. Hot blocks still declined 35% of these queries.

| Build | 4,000/s | 400/s |
| --- | --- | --- |
| Before | 504 | 2,227 |
| The first append is the barrier; batches pause for up to 10 ms or 64 items | 480 | 2,148 |
| One middleware layer, no timer for each request, and a handler's future of 10 KB instead of 30 | 481 | 2,061 |

**These gains are within the noise.** Two runs in sequence gave 891 and 776 µs for the last row, and the profile agrees with that. The merged
barrier mainly saves a round trip.

| Tried | Result |
| --- | --- |
| zstd level -1 for small documents | 3.9% of the samples became 3.1%, and documents grew. Dropped. |
| One runtime thread | About 15% less, but one thread cannot carry the load. |
| Rendering the answer without decoding its stored document | Not built. Some fields are not stored, so the first response could differ from later ones. |
| Computing the queries of a batch together | Not built. |

## Result

**Both CPU targets and 50,000/s are missed.**

| Rate | Machine | Coordinators | Workers | Target for both |
| --- | --- | --- | --- | --- |
| 4,000/s | Idle, release build of fbe40fb6, full size, 15 s from cold caches | 0.7 ms | 0.3 ms | 0.15 ms |
| 4,000/s | Busy, with all changes and the hot blocks of 16ec93aa | 0.65 ms | 0.09 ms | 0.15 ms |
| 400/s | Busy, with all changes and the hot blocks of 16ec93aa | 1.5 ms | 0.2 ms | 1.0 ms |

On an idle machine, 2a912eca answered all of 20,000/s, with a steady p99 of 31 ms and 0.55 ms a query. The target is 25 ms at 50,000/s.
At 36,000/s, with about 13 cores and `--coordinator-argument=--runtime-threads=8`, it answered 14,300/s and refused the rest as busy. No answer was wrong and no ID lost.

The log is no longer the gap: 0.15 ms needs a query that is planned, looked up, merged and rendered with a quarter of the work. The next step would be
a cache of finished results by variant, catalog version and scope, which must join the conformance suite. The older commit path cannot be
deleted, because checkpoints, running queries and large results use it.

## The check of the answers

The oracle generated and sorted the calls of about 9 nearby variants twice for each answer, about 4 ms in all. It now keeps, for each position in the
period, the combinations that people carry, and generates calls again only if one of them is related. Every answer is still checked.
