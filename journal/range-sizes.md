# Small against merged ranges

An index names a record start about every 16,384 bases. A worker can fetch each such window alone, or merge neighbours.
Single runs on a shared machine; trust the reads and bytes.

| Load | Ranges | Reads | MB | Worker CPU s |
| --- | --- | ---: | ---: | ---: |
| One count of chr1, quarter-scale `peak` (about 325 MB) | small (`worker.merges_ranges=false`) | 15,056 | 484 | 8.6 |
| | **merged** into shards of 1 to 2 MB | 462 | 334 | 5.6 |
| 696 uniform interactive queries, `peak`, no hedging | small | 55,608 | 1,751 | 40 |
| | **merged**, with gaps of up to 16 KiB | 28,647 | 1,489 | 26 |
| | merged, without gaps (`worker.max_gap_kib=0`) | 28,824 | 1,487 | 35 |

Small ranges lose on every count, bytes included: an index does not store the size of a range's last block, so each read
fetches past its end, and the shared block is inflated twice. Bridging gaps saves 0.6% of the reads for nothing.

The full `peak` federation on an idle machine agrees (`6315c79`, alternated; `ablation.md`). The second run with small ranges at 1,500 queries/s lost 99 CPU seconds to the host.

| Load | Ranges | Latency | Reads, thousands | GB | Worker CPU s |
| --- | --- | --- | --- | --- | --- |
| 200 scans of the largest contig | small | 2.29; 2.17; 2.68 s | 60.9; 61.6; 61.4 | 1.93; 1.94; 1.94 | 46; 46; 44 |
| | **merged** | 1.83; 1.84; 1.97 s | 2.0; 2.0; 2.2 | 1.42; 1.47; 1.57 | 32; 34; 33 |
| 1,500 queries/s for 12 s | small | p99 946 ms; infinite (2.5% busy); 1,961 ms | 491; 426; 483 | 15.0; 13.1; 14.8 | 219; 218; 210 |
| | **merged** | p99 607; 562 ms | 259; 256 | 13.0; 12.9 | 190; 184 |

## Where a read ends

At 2,000 queries/s the limit is the link of the largest site. It allows 208 KB for each uncached query, and the site sent
about 250. One index window there has 83 KB.

1. The end of the last block is estimated instead of bounded (`index-queries.md`).
2. Decoding stops at the first record past the target, on average halfway through the last window. The read now ends at the
   target's interpolated offset plus a fifth of the window. If that is too short, the whole range is read again.

| 696 uniform queries, no hedging | Reads | MB | Largest site, KB a query | Second largest |
| --- | ---: | ---: | ---: | ---: |
| `worker.interpolates_range_end=false` | 28,517 | 1,629 | 197 | 170 |
| **interpolated** | 28,647 | 1,489 | 185 | 144 |

That is 9% fewer bytes for 0.5% more reads. A repeated read adds a round trip, and real records are less evenly spaced than
generated ones, so a dataset stops interpolating while more than one read in 50 is too short.

At 1,500 queries/s on the idle machine, interpolation saves the same share: 13.0 and 12.9 GB against 14.3 and 14.1, with equal reads. The p99 was 607 and 562 ms
against 778 and 585.

The start cannot be interpolated. Any earlier record of the window can be a long one that reaches the target.
