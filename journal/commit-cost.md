# The cost of a commit

## Problem

Every query passes a read barrier and commits once. The ledger must carry 10,000 queries/s and add a millisecond or two.

`cargo run --release -p fedvar-ledger --example commit_cost -- --directory D --rate R` runs three nodes of two threads each on
loopback and real disks, open loop, with 300-byte documents and idempotency keys. All figures are from a 32-core VM that other
builds and benchmarks kept at a load average of 25 to 45, unless stated otherwise. CPU is the total of the three nodes and the load generator.

## Roofline

A commit needs one sync at the leader and, in parallel, one round trip and one sync at a follower; from a follower it needs one more
round trip. An `fdatasync` of 500 bytes took 0.16 to 0.22 ms at the median, and a barrier, which is one round trip through Raft's task,
took 0.4 ms. That puts the limit near 1 ms from a follower. On tmpfs, without any sync, a commit took 0.9 ms, so wakeups and not the disk
are most of it. Bandwidth is no limit: 10,000 queries/s are about 4 MB/s of log.

| Rate | Barrier p50 | Commit p50 | Commit p99 | CPU a query | Context switches a query |
| --- | --- | --- | --- | --- | --- |
| 400/s (3 runs, still with huge pages) | 0.46 to 0.55 ms | 1.7 to 2.0 ms | 9 to 13 ms | 4.0 to 4.2 ms | 44 to 48 |
| 10,000/s (3 runs) | 0.39 to 0.47 ms | 1.7 to 1.9 ms | 5.5 to 6.2 ms | 0.46 to 0.48 ms | 6.3 to 6.8 |

The profile is flat: 56% is the kernel, mostly task switches and wakeups, and no function of the service has 4%. At 400/s nothing
is batched, and each query wakes threads about 48 times: 1.7 cores for three nodes. The next step would be one thread that owns Raft and
its sockets. It was not built, because the ledger is about 2 ms of a wait that site reads put above 100 ms.

## What each change gained, at 10,000 queries/s

Each row is three alternating runs unless it says otherwise.

| Change | Before | After |
| --- | --- | --- |
| No transparent huge pages (tmpfs, 2 runs each) | commit p99 55 and 76 ms | 2.7 and 1.9 ms |
| A follower confirms the read index (`ledger.follower_confirms_reads`) | barrier p50 0.81 to 0.90 ms | 0.39 to 0.43 ms |
| 64 entries in flight instead of 2 (`ledger.max_entries_in_flight`) | commit p50 2.6 to 2.9 ms, 0.42 to 0.46 ms of CPU | 1.7 to 1.9 ms, 0.46 to 0.48 ms |
| 1 entry in flight, for comparison | | 2.9 to 3.3 ms, 0.39 to 0.42 ms |

**Huge pages.** The p99 stayed at 40 to 200 ms whatever was changed, and the first guesses were the busy machine and the disk. It was
the same on tmpfs. The profile had 5% in `init_pages_in_batches`: mimalloc asks for huge pages, and in this VM the slowest such faults
took 8 to 34 ms. Touching 200 MB took 1.67 s with them and 0.12 s without. A growing memtable touches new memory all the time. The whole
program now builds mimalloc with `no_thp`; `MIMALLOC_ALLOW_THP=1` reverts that on hardware where faults are cheap.

**Follower reads.** With three voters, the leader and the asking follower are a quorum. If neither has voted for a later leader, the
leader's commit index is safe without a round of heartbeats. A lease would save the remaining round trip only at the leader, and would
depend on clocks.

**Entries in flight.** The guess was that a small window would batch better. It saves 5 to 12% of the CPU and makes every command wait for
an earlier round.

## The final code on a busier machine

Three alternating runs of 8 s at a load average of 45 to 65. Every query committed.

| Load | Commit p50 | Commit p99 | CPU a query |
| --- | --- | --- | --- |
| 400/s | 1.2, 1.4 and 2.7 ms | 4.6 to 13 ms | 2.4 to 3.4 ms |
| 10,000/s | 1.9, 7.6 and 8.7 ms | 18 to 44 ms | 0.26 to 0.50 ms |
| 10,000/s with 3 kB documents, the size in the `hot` scenario | 4.7, 14 and 17 ms | 135 to 174 ms | 0.50 to 0.55 ms |

The last row misses the goal of a millisecond or two. The three nodes then write at least 180 MB/s to one shared disk. The likely cause,
not confirmed, is that fjall syncs the state's journal under its lock at every memtable flush, which stalls apply. In a profile of a real
coordinator under `hot`, the ledger, openraft and fjall were 6% of the samples, without their share of the kernel and the allocator.

## Tried without a gain

A log of prewritten segments, so that a sync changes no metadata: 2,000 syncs took a median of 141, 208 and 186 µs on a prewritten
file, and 222, 157 and 195 µs on a sparse one like fjall's journal. The log stays in fjall.

Answering the proposer before the state is written removes one thread handoff from a commit. It was not measured by itself.
