# Stored results

Single runs of commit `c1fc42e` on 8-core AMD EPYC virtual machines, whose disks sync 600 bytes in 0.25 ms and write 170 MB/s. The
batch interval was 4 ms; the default is now up to 20 ms. Misses are bold. [The journal](../result-segments.md) has each part's gain.

## The store alone

Three coordinators in one process commit 400-byte documents with idempotency keys. CPU is the total of all three.

```sh
cargo run --release -p fedvar-results --example store_cost -- --directory DIRECTORY \
    --peers 127.0.0.1:7201,127.0.0.1:7202,127.0.0.1:7203 --rate 15000
```

| Load | CPU a query (target 0.4 ms at 15,000/s) | p99 | Bytes written for each byte retained (target 1.5) |
| --- | --- | --- | --- |
| 15,000/s, 4 runs | 0.28 to 0.30 ms | 24 to 71 ms | **1.9 to 2.2** |
| The same with a batch interval of 10 ms | 0.26 ms | 20 ms | **1.65** |
| 15,000/s, every tenth with 20 kB of rows | 0.32 ms | 65 ms | 1.25 |
| Closed loop: 71,000/s | 0.08 ms | 125 ms | **1.7** |
| 400/s | 6.4 ms | 15 ms | **22** |

At 400/s nothing is batched, and each of a query's five syncs writes a 4 kB page. On separate 4-core machines, a closed loop reached
68,000 queries/s with 3 coordinators, and 94,000 with 9 of which 3 vote.

## Disk

Five minutes of `fedvar bench --scenario peak` on `full --scale 0.25`, extrapolated to 72 hours:

| Measure | Target | Result |
| --- | --- | --- |
| Segments of the fullest coordinator, without indexes and extra copies | 350 GB | 192 GB; the mean is 150 GB |
| Quota used, of 550 GB | | 222 GB |
| Bytes written for each byte retained | 1.5 | **5.8**, which is 3.4 MB/s a coordinator |
| Audit log | | 27 bytes a query |

## Age and repair

`benchmarks/stored_queries.py` runs the `hot` scenario at 400 queries/s on the `demo` federation, with all nodes on one machine.

| Stored queries | 12,000 | 5 million | 20 million | Target |
| --- | --- | --- | --- | --- |
| p99 of all queries | 14 ms | 19 ms | 14 ms | twice the first |
| A coordinator's memory | 124 to 145 MiB | 245 to 285 MiB | **271 to 297 MiB** | twice the first |
| A restarted coordinator serves after | 0.6 s | 1.2 s | 0.8 s | twice the first |
| An emptied one serves after | 0.5 s | 1.2 s | 0.7 s | 5 s |
| It then copies its segments in | 0.1 s | 3.3 s | 14.7 s | |
| p99 over its crash and return | 58 ms | **80 ms** | 74 ms | 50 ms |

On a loaded 32-core machine, with the smaller memtables of `e34495b`, the memory grew from 159-197 to 296-330 MiB, by a factor of 1.8.

A coordinator that had missed 10 minutes of that load served after 3.7 s, with a p99 of **92 ms** over its return, and copied only the
indexes. At a round trip of 100 ms and 400 `records` queries/s, an emptied one served after 1.7 s and was ready after 6.6 s, and all
20,000 queries were complete.
