# Where the time goes

One run of `fedvar bench --federation full --cache-mib 32768 --start-delay-s 8 --scenario peak --duration-s 45 --seed 7601`, at full size: 40 sites, 3 million people, 400 queries/s and two waves of 200 scans.
The build is the release profile of `505511f8`'s code. One otherwise idle machine with 32 cores ran every process. All 18,313 answers were complete and right.

Latencies are the driver's. Shares and phases are differences of `/proc` and of the coordinators' histograms over 35 s of the load; "≤" is a bucket's bound.
The two limits are the estimates of the benchmark's design, and were not derived again: the sites' latency alone for the p99, and the floor of a query's CPU time without scans.

| Subject | Measure | Result | Limit, or cause |
| --- | --- | --- | --- |
| Whole | p99 of the worst class | 155 ms | 139 ms, so 1.1 times the limit |
| | Service CPU for each query | 8.4 ms with scans; [3.4 ms](measurements/release-0.4.md) at 6,000/s without | 0.5 ms, so 7 times the limit |
| Phases: median; p99 | Query without a site read (80%) | 4; 21 ms | |
| | Query with a site read (20%) | 94; 150 ms | One read took 37 ms, and a query awaits the slowest of its reads |
| | Scan | 160; 334 ms | |
| | Raft barrier | ≤ 0.8; ≤ 13 ms | 250 of them for 13,900 queries |
| | Raft commit | ≤ 3.2; ≤ 6.4 ms | 987 |
| | Write of a segment's batch | ≤ 6.4; ≤ 13 ms | 523 |
| Machine | Computing | 7.4% | Coordinators 39 s, workers 38 s, sites 11 s |
| | Kernel and network interrupts, which include sending | 2.9% and 1.2% | Coordinators 20 s, workers 16 s, sites 9 s |
| | Waiting for the disk | 0.6% | |
| | Idle | 88% | The service's threads waited 2.6 s in all for a core |
| Mean request | In the coordinator | 21.9 ms, of which 19.2 in the query | Queries with a read take about 90 ms more, which for 20% is 18 ms |
| The last ones | The slowest class | Uniform `records`: 111; 155 ms | Waiting for others: an uncached region reads from all 40 sites. Hedges added 17% at the stalling one. |
| | The first 10 s | 163 ms, and 95 for cached queries, against 157 and 14 later | Empty caches |

The wait for sites is inferred from the two kinds of query. The workers' waits for permits and the log's appends were not timed.

## What stands in the way

| Load | Obstacle | [Measurement](measurements/release-0.4.md) |
| --- | --- | --- |
| Peak load on 40 sites | The sites' latency. Less CPU would gain nothing; fewer reads would. | The table above |
| 6,000/s on 40 sites | CPU, with a [flat profile](engine-cost.md) | At 3.4 ms, 10,000/s need 34 cores |
| 300 sites | The reads and the CPU of uncached regions | 80 reads and 52 ms a query; a third is busy at 1,000/s |
| More machines | Each coordinator loads its own hot blocks, and a query calls every worker | [1.7 times the rate](scale-out.md#from-3-to-12-machines-with-resident-counts) on 4 times the machines |

The last two are the hard cases, and have no such table yet.
