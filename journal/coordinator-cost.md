# The coordinator's cost of a query, and the two collapses

## Problem

At `a78ae17` no rate above 400 queries/s had held for 120 s on `full`. Runs at 4,000 began with 1 to 14 s of busy responses, and
one became overloaded again after 72 s. The benchmark's report now has the cause of each busy response and each second's CPU by role.

## The collapse after 72 s was other load

We suspected the sealing of segments, index files, a full data cache, the 60 s lifetime of hot blocks and the driver's memory. A run of
100 s at 4,000 queries/s on a machine with few other programs passed all of these without a busy response: from second 4 on, each second's
p99 was 190 to 375 ms, and no role's CPU drifted. That run needs 18 cores. With 15 to 18 cores taken by other programs, the same binary
gave busy responses in its seventh second, nearly all for lack of CPU. Other load was not recorded in the original run, so this is the
likely cause and not a proven one.

## The cold start

The first 4 s took about 22 CPU-seconds more than later ones. The worst class's p99 over 120 s allows 1.2 s of slow queries in all.

| Suspect | Finding | Change |
| --- | --- | --- |
| Nobody suspected it | Each coordinator that had not registered the assembly hashed the 3 GB reference during its first query: 32% of the coordinators' CPU in the first 2 s, and all their queries waited. | It opens a reference when the catalog names it. |
| Every coordinator builds the same blocks | 7% of the coordinators' CPU in those 2 s. | Cheaper builds. Copying blocks between coordinators was not built: each part would need its own proof of registration and age. |
| Work that a load is about to replace | Variants and counts ran 40 tasks each while their block was loading, and so delayed the load. | They wait for it once a task waits 2 ms for a thread. Otherwise a count under 20 kb does not wait, because it usually needs the workers anyway. Not measured alone. |
| New connections and new memory at the workers | 4% and 8% of their CPU in those 2 s. | None. |
| Permits that follow demand | The busiest site that does not stall had at most 87 reads at once, and its grants do not fall below 100. | None. |

On an idle 8-core machine with one coordinator, `interactive --rate 800` for 20 s on `--scale 0.25`, alternated on three seeds, the worst
class's p99 was 907, 281 and 810 ms at `a78ae17`, and 187, 189 and 186 ms at `0791c62`. That includes changes to the workers.

**At 200 sites** the first run on a new cluster had 3 s of delay while the workers were under half busy. In 20 sampled slow queries, 18 had
a slowest site on one of the six site hosts, which lost 13 to 17% of its CPU time to other tenants. No connection is open then (idle ones close after 50 s),
a worker begins with two TLS handshakes at a time for each site, and the first wave of scans starts 40,000 tasks at the same instant.

The later two runs on that cluster still had 2 s of delay, with no single host standing out, and most later waves of scans raised one second's p99 to
350 to 1,150 ms. So the waves are a cause by themselves; we did not separate them from the handshakes, and changed neither.

**What limits the rate now** is still the cold start. At `b4a74a1`, 8,000 queries/s take 26 of 32 cores once warm, with a p99 of about 250 ms over all queries,
but their first 6 s are slow or busy. At 6,000 the first 2 s are slow.

## Where the CPU went

`a78ae17` without cross-crate LTO, 4,000 queries/s, 1.5 ms for each query:

| Part | Share |
| --- | --- |
| Commits and barriers: Raft's threads, appends and syncs | about 25% |
| Merging rows | 11% |
| Answers from hot blocks, and building them | 9% and 4% |
| The allocator | about 8% |
| Decoding the stored document, and JSON | 7% |
| Planning | 3% |
| Authentication, with the member sets of `get_unix_time_ms` | 0.3% |

The member sets were a wrong guess, and were left. No other function had over 3%.

| Change | Its own gain |
| --- | --- |
| A block keeps checkpoints of all parts' sums, in place of two lists for each part. It is merged in windows of 1,024 positions. | An entry takes 2 bytes for its sums instead of at least 12. The searches were 2.3% of a coordinator; decoding entries, which replaces them and also serves lookups and builds, is 0.8% on `hot`. The build's share did not fall measurably. |
| A row of an SNV in 9 bytes | None that the profile showed: 8.2% before and after. Indels and rows with half calls missed it, and were half of the time. It also enlarged the rows of small cohorts, and was removed. |
| The counts of any row in 4 or 8 bytes; short indels are merged by a code | The decoder and merge went from 172 to 179 samples in a profile of uniform queries, so again none, because a fifth of the rows have half calls. These are now packed too, which was not measured alone. |
| Batches of results up to 20 ms apart instead of 10 | Halves the commits above 2,000 queries/s for each coordinator, by construction. The pause is the square root of ten times the last batch, so 10 clients with one connection each wait no longer than before. |
| No allocation for a row's alleles or a dataset's name | 3,000 fewer for a page of rows. Not timed alone. |
| A plan shares its scope's datasets; an SNV is looked up without visiting each baseline; a block's sources are in the plan's order | With 2,000 datasets these were 6%, 4% and 4% of a coordinator. A hot variant with 64 clients went from 3.9 and 5.4 to 3.3 ms on a machine whose speed changed by half between the runs. |
| The driver's threads have their own connections | 0.35, 0.29 and 0.33 ms a query became 0.22, 0.25 and 0.23. |
| A local coordinator has a sixth of the cores as threads, not a quarter | With 4 threads for it and the driver and 5 for a worker, one pair of runs at 6,000 queries/s gave 1.10 ms instead of 1.16, and a p99 in the first second of 856 ms instead of 1,215. |

In the three alternated pairs above, the coordinator went from 1.53, 1.35 and 1.45 ms to 1.16, 1.32 and 1.24.

## Tried or considered, and not kept

- **Transparent huge pages** (`MIMALLOC_ALLOW_THP=1`) saved 6% of the service's CPU on 8 cores and 3% on 32. But their faults are slow in these
  virtual machines: at 6,000 queries/s the first second's p99 was 2,079 ms instead of 1,215, with 1,174 busy responses instead of 13.
- **Never returning memory** (`MIMALLOC_PURGE_DELAY=-1`) cost 2 to 3% more.
- **Folding the barrier into the commit** would save a wakeup and up to 5 ms for each query. The batch would need the catalog's version as a
  precondition, and every refusal would still need a barrier. Barriers are about a quarter of Raft's messages, so it was not built.
- **Distinct carriers from hot blocks.** A person is no carrier if the region lies in one of that person's gaps, and equal gaps can be counted
  together, in an estimated 2 MB for each block. Computing them decodes every set of the block, which we estimated to cost as much as all the counts
  that it would answer within a block's 60 s. The workers remember unions of slices instead.

## The result against the limits

`be29ae0` held 6,000 queries/s for 120 s on three new seeds, with a worst p99 of 262, 380 and 370 ms, no busy response, and no second after the third above 200 ms.

| | Measured | Limit |
| --- | --- | --- |
| Service CPU for each query | 2.9 ms (1.13 + 1.78) | about 1.1 ms |
| The test sites and the driver | 0.72 ms | |
| Queries/s | 6,000; 8,000 for 12 s once warm | about 8,800 for 32 cores at that cost; 10,900 for the stalling site |

Two of the three alternated `interactive` runs of `8b0b9a7` were lost: our script failed on its older report, and the traceback displaced the results.
No rate between 6,000 and 8,000 was run for 120 s.

## What remains

A commit costs about 5 ms over three coordinators: five syncs and about 14 messages, each with its wakeups. At 400 queries/s nearly every query has its own.
Beyond that the profile is flat, and much of it is cache misses: a query changes threads at its barrier, at each worker's reply and at its commit.
Threads that own their connections, as the driver's now do, would be the next step.
