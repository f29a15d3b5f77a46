# What the ledger stores, and where

## Problem

72 hours at peak are 100 million queries. A snapshot must stay cheap at that size, a 40 MB dataset must not stall queries, and an audit
log must outlive the queries without costing a write for each of 40 to 200 sites.

## Decisions

The alternatives in this table were rejected by reasoning and not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Snapshots | The state is a fjall store, written without sync. A snapshot is one sync; a transfer scans a view into a new store, which a pointer in the log store activates. | Serializing the state: time and memory grow with the queries. |
| One store or three | Log, state and chunks apart. | One: fjall holds its journal lock during a sync, so applies and megabyte chunks would queue behind commits. |
| Log compaction | By bytes (64 MiB), suspended during a transfer. | By entry count: entries are 20 bytes to 512 KiB, and purging during a long transfer makes the receiver need another snapshot. |
| Large datasets | Parts of 128 KiB, one commit each, named by content hash and decoded in the background; a small entry commits them. A version conflict reuses the parts. | One entry: it blocks replication and apply for its whole size. |
| Query IDs | 48 bits of ledger time, 80 random bits and a checksum. Keys are sequential, expiry is a cursor, and an absent ID below the horizon is 410. | Random IDs with tombstones, which never end. |
| Time | The leader's monotonic clock, replicated once a second. | Wall clocks: one leader three days ahead would delete every query. |
| Audit log | The request row of the query, with a bitmap of sites, kept longer. A page scans backwards and filters. | An index for each site: 40 writes a query, to speed up a rare read of rows that mostly match. |

## Measurements

`cargo run --release -p fedvar-ledger --example commit_cost`: three nodes in one process, on a machine that was shared.

| Case | Result |
| --- | --- |
| A dataset of 150,000 files (36.5 MB) during 2,000 queries/s | Committed in 1.6 s; query commits had a p99 of 13 ms and a maximum of 31 ms |
| Restart with 2.25 million queries (load average 84) | 3.4 s |
| The same node emptied | 18.3 s, so about 125,000 queries/s; 100 million would take about 13 minutes (extrapolated) |

In a run of the `hot` scenario, a stored query took 3.1 kB on average, inline rows included. 72 hours at peak would then be about 320 GB,
above the first default quota of 256 GiB, so the default is 512 GiB. The free-space limit protects a smaller disk.

## A collapse at 880,000 queries

Two runs, at 20,000 and 40,000 queries/s, both stopped committing near 880,000 queries. The first guess was overload. The profile showed
47% of the time in xxh3 and `read`: by default fjall keeps one filter block for a whole table, and once that block outgrows a shard of the
block cache, every lookup of an idempotency key reads and verifies it again. With partitioned filters and indexes, 2.25 million of 2.25
million committed at 15,000/s. At peak load the collapse would have come after 37 minutes, later than any benchmark runs. Nothing larger
than 2.25 million was run.

## A spinning thread

At 10,000 queries/s, half of the time of fjall's background threads was in `flume`'s send and receive. Its first thread never compacts, and sends each compaction request back to
the queue until another thread is free. One thread would make flushes wait for compactions. With three instead of two, three coordinators' background threads took 1.1 cores
instead of 2.0 in one profile each, and the p99 was unchanged (436 against 459 ms).
