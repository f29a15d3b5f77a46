# Finished queries outside Raft

## Problem

Every coordinator stored every query, its rows and its audit record in LSM trees. Throughput stopped at 1,500 to 2,000 queries/s on any
number of machines, a snapshot held 72 hours of queries and 400 days of audit records, expired rows stayed on disk, and a restarted
node copied chunks until the load stopped. The default quota was full after 37 hours of the full federation's peak.

Figures are from commit `c1fc42e` on 8-core AMD EPYC virtual machines, unless stated. `store_cost` runs three ledgers and stores in one
process, with 400-byte documents and a key for every query; its CPU is the total of all three and the load generator.

## The disk's limit

An append and `fdatasync` took 0.25 ms for 600 bytes, 0.48 ms for 10 kB and 6.2 ms for 1 MiB (170 MB/s). The promises need two syncs
in sequence, the segment's and the log's, and each writes at least a 4 kB page. A lone query therefore writes at least 5 pages on three
voters, 20 kB for the 1 kB that it retains. Only a larger batch lowers that. At 170 MB/s and 2.0 kB written for each query, the disk
allows 85,000 queries/s; closed loops reached 68,000 to 98,000 on two machines.

## What each part gains

| Change | Without | With |
| --- | --- | --- |
| Segments, at 15,000 queries/s (the LSM figure is from `commit-cost.md`: 10,000/s on another machine) | 460 to 480 µs | 326 to 348 µs |
| A pause of up to 4 ms between batches (3 alternating runs) | 326 to 348 µs; 3.0 to 4.5 bytes written for each retained; p99 54 to 79 ms | 279 to 286 µs; 1.9 to 2.0; p99 24 to 71 ms |
| 10 ms instead of 4 (1 run) | | 257 µs; 1.65; p99 20 ms |
| Rows of 20 kB in every tenth query, with 4 ms | | 319 µs; 1.25 |
| Rows by column, with zstd (`full` without hot genes, at a later commit; "without" follows from the earlier 1.06 TB) | 10.2 kB a query | 4.3 kB, with five more fields |
| Chunks that overlapping regions share (the peak's 70% of hot queries) | 4.3 kB | 2.1 kB |
| Two copies instead of three | 222 GB a coordinator | 150 GB on average, and at most 192 |

The pause is 1 ms for each query of the last batch, so a lone query never waits. I expected it to add latency; under load it lowered
the p99, because there are fewer syncs to queue behind.

**At 400 queries/s nothing is batched.** A query then cost 6.4 ms of CPU on these machines, and 23 kB written for 1 kB retained, close to
the 5 pages. Five minutes of `full` at peak wrote 5.8 bytes for each retained. Reaching 1.5 needs about 40 kB in a batch, which is
a wait of over 100 ms at each coordinator. That was not worth 3.4 MB/s a disk.

**More coordinators.** On 4-core machines, in a closed loop with nothing but the store, 3 coordinators committed about 68,000 queries/s
and 9 with 3 voters 94,000 (sums of each node's own rate). The voters' disks and every node's apply are shared work, so the store alone
scales by only 1.4. It is no longer the limit: that is six times the service's target.

## Decisions

**Index files belong to generations, not to segments.** The first plan gave each sealed segment an index. But every query has a key to
look up, and 72 hours are thousands of segments, each with a filter to probe. A failover also makes a tiny segment. So the ledger
collects the keys of all segments, and the leader writes one file for every 131,072. 100 million queries are 800 filters.

**A key is checked twice.** The state machine cannot read index files. A batch therefore states up to which batch its coordinator has
checked, and is rejected if entries beyond that have already left the ledger. It is then checked again.

**A segment needs no entry to open.** Its first batch creates it, so leaving a hung holder costs only the timeout. Batches may commit in
any order, because each is proposed after all earlier ones are synced. A holder that restarts registers its new incarnation, which seals
its open segments and rejects the first batches that counted on the old one. Without that, a batch synced before a disk was emptied
could commit after the node had declared itself ready.

**The audit log is derived.** Writing it beside each batch would double the syncs, and a batch of one compresses badly. A holder
instead extracts it from each sealed segment: 27 bytes a query on `full`, so 400 days at peak are about 370 GB for one copy.

**Offsets never change.** Punching holes frees nothing where small frames alternate, so a rewritten copy leaves frames out and lists the
missing ranges. Copy, repair, release and erasure are then one operation, and no index is rewritten.

**A user's share needs no option.** A user is refused when their bytes equal the free quota. Each segment tracks its 16 largest users.

**Format 1 is imported online.** Each node has applied another prefix of its log, so no offline conversion gives equal states. The log is
converted, its old commands still apply to the old tables, and the leader imports those through the ordinary write path. A real
directory of 30,000 queries, killed nine times at 0.1 to 3 s after the start, kept every key, 400 sampled row pages and its audit log.

## What went wrong

- One frame that no holder could read failed the repair of its whole segment, and made the archiver repeat the earlier pages for ever.
  A review found it. Holders now measure the damage, and a copy records the range as lost.
- The first version of that declared a whole segment lost when its volumes were only unmounted. A holder without a file now has no say.
- It also padded a truncated file with zeros. A query's frame ends with a zero, so a file that lacked its last byte measured as intact
  and was never repaired.
- A truncated copy gave none of its frames, because a page read failed as a whole.
- The first commit did not serve the store's calls in the real coordinator. All in-process tests passed.
- A node that was away for 10 minutes replayed the log for 3.7 s, while an emptied one took a snapshot in 0.7 to 1.2 s. The retained log
  went from 64 to 16 MiB. Memory at 20 million queries was 2.1 times that of an empty cluster, so the memtables went from 16 to 4 MiB too. A
  run on a larger, loaded machine then gave 1.8, but the same growth of about 140 MiB, so my guess that the memtables cause it is unproven.
- The simulation with a retention of 15 s got a 404 for an acknowledged ID. The leader's estimate of the ledger time was 300 ms behind
  a writer's, so the index expired one step before its last entry. An index now expires with that entry.

## Tests that notice a removal

Each line was removed, and the nine durability tests of that time were run.

| Removed | Failing tests |
| --- | --- |
| The sync of an append | 4 |
| The sync of a new file's name | 3 |
| The sync of a rewritten copy | 1 |
| The sync of its renaming | 1 |
| The append to the second holder | 5 |
| The wait for the copies before readiness | 1 |

## Fault runs

| Run | Result |
| --- | --- |
| History on separate machines, 25 power losses of which 10 hit all coordinators, 11,639 queries | No violation of promises 3 to 5. 478 of promises 1 and 2; all seven that were printed were sample counts, which a run without power loss got wrong too at that commit. |
| Power loss on separate machines again at `3e6a8d2`, on one file with known answers: 11 losses, 7 of them at all three coordinators; 4,473 acknowledged queries, each read again at every coordinator | All exact and unchanged. |
| History at a later commit with a retention of 40 s, damaged segments, older and empty disks and a membership change, 5,005 queries | No violation. |
