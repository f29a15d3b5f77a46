# Where the time goes on 300 sites

**Question.** How does `consortium` run at full size, on 32 cores that do nothing else, and what limits it? The development machine is shared, so only a separate
machine can tell. One machine of 32 cores answers it; more are needed only once that one carries 400 queries/s.

## Method

`fedvar synth --profile consortium`, then `fedvar bench --scenario consortium --cache-mib 32768` with the stated rate, duration and seed: 300 sites, 3,000 datasets, default site
settings, a registration every 5 s and 200 scans every 30 s. One virtual machine with 32 AMD EPYC cores and 64 GiB runs 3 coordinators, 4 workers, the sites and the driver.
Latencies are the driver's. The machine's shares are from `/proc/stat`, and those of functions from `perf record -a` over 30 s that include a wave of scans. Every answer is checked.

## The limits

**Latency.** A slow site's read is log-normal with a median of 150 ms and a p99 of 750 ms. An uncached region reads about 25 times at those 15 sites, and waits for the last read.
Its p99 is the time `t` at which `25 × P(read > t)` is 1%:

| Hedging | `P(read > t)` | p99 |
| --- | --- | ---: |
| None | `S(t)` | 1,520 ms |
| One hedge at the median | `S(t) S(t - 150)` | 700 ms |
| Every read sent twice | `S(t)²` | 620 ms |

So the target of 900 ms needs early hedges or fewer reads, whatever the CPU does. A second, dependent read at a slow site rules it out.

**Bytes and CPU,** from the information in an answer. A genome dataset has 50,000 people and about 0.18 variants a base. A region of 50 kb overlaps the exons of about 0.8 genes.

| Class | Share | Needs | Least bytes | Least CPU |
| --- | ---: | --- | ---: | ---: |
| Variant `exists` | 45% | One bit from each of 100 genomes, or of 600 datasets in an exon. The keys are resident. | 0 | 0.2 ms, for HTTP, the audit record and the commit |
| Variant `count` | 30% | The counts of the datasets that list it or have tracks, about 40 | 40 pages of 4 kB, or 0 if hot | 0.2 ms, and 60 µs a read: 0.9 ms on average |
| Region `count` | 15% | Two numbers from each of about 500 datasets | 600 pages of 4 kB, or 0 if hot | 1 ms, and 60 µs a read: 12 ms on average |
| `records` | 10% | 900,000 rows of 4 bytes, as KeyCounts pages have them, or 75,000 merged rows if hot | 3.6 MB, or 0 if hot | 20 ns a row, and 60 µs a read: 17 ms on average |
| Scan | 6.7/s | Two numbers from each of 600 to 1,000 datasets; nothing for a whole contig | 2.4 MB | 40 ms |

With 30% of the queries uncached, that is 0.3 MB and 4.2 ms for each query at 1,000/s. The largest site has a third of those bytes. The 60 µs are about the kernel's time for one request and
its response over TCP on loopback, an estimate. Reads, and not bytes, are then most of the CPU, and only a cache hit avoids them.

## Before: `33ed72d2`, 400/s for 70 s, seed 8101

| Subject | Measure | First 10 s | Afterwards | Limit |
| --- | --- | --- | --- | --- |
| Whole | Busy; partial | 37%; 0 | 0; 0 | 0 |
| | Worst class's p99 | Infinite | 1,454 ms | 665 ms |
| | Service CPU for a query | 58 ms | 44 ms | 4.2 ms |
| | Reads; MB; MB of the largest site, for a query of the whole run | | 77; 3.2; 1.15 | 60; 0.3; 0.1 |
| Median; p99, ms | Hot variant | 700; infinite | 10; 343 | |
| | Uniform variant | 1,100; infinite | 107; 781 | |
| | Hot region `count` | 7,200; infinite | 137; 1,290 | |
| | Hot `records` | 5,500; infinite | 22; 1,329 | |
| | Uniform region `count` | Infinite | 509; 1,289 | |
| | Uniform `records` | Infinite | 611; 1,454 | |
| | Scan | 19,200; 20,000 | 4,100; 9,100 | |
| Machine | Computing; kernel and network; disk | 58%; 26%; 0 | 49%; 15%; 1% | |
| | Idle; stolen | 16%; 1% | 35%; 1% | |
| | Runnable threads | 106 | 50 | |
| Processes | Workers; coordinators; sites | | 33%; 19%; 9% of the machine | |

The last ones are last because they wait for a core, on empty caches and in each wave of scans, and then for the largest site and the slow ones. The profile is flat: no function has over
9% of its process. Masks lead at the workers (`StepCounter::add_change`, `read_gaps` and other sets, about 15%), tracks at the coordinators (`add_baseline`, 8%), and
allocation and wakeups take 15% of both. The hot blocks did not fit their cache, so only 55% of the hot variants and `records` came from them.

## Between the changes

Each run had another virtual machine. All but the first had an older generation of CPU and lost much time to other tenants, so **reads and bytes compare, and times hardly do**. Seed 8101.

| Commit | What is new | Rate; duration | Stolen | Reads; MB; MB of the largest site | Service CPU | Busy; partial | Worst p99 after 10 s |
| --- | --- | --- | --- | --- | ---: | --- | --- |
| `33ed72d2` | | 400/s; 70 s | 1% | 77; 3.2; 1.15 | 45 ms | 5%; 0 | 1,454 ms |
| `bb7e67f1`, without LTO | RegionCounts pages, probes from cached pages, small pages kept, shared row counts | 400/s; 70 s | 22% | 50; 1.3; 0.64 | 47 ms | 16%; 0.4% | Infinite |
| `f22f296e`, without LTO | Masked pages for rows | 400/s; 70 s | 13% | 53; 1.4; 0.64 | 43 ms | 8%; 0.3% | Infinite |
| | | 1,000/s; 70 s | 3% | 30; 0.8; 0.38 | 24 ms | 19%; 0.07% | Infinite |
| `1debbe57` | Masked counts, read-ahead, hot blocks updated in place, a limit for each site, paced scans, earlier hedges | 400/s; 60 s | 5% | 37; 1.6; 0.72 | 30 ms | 1.5%; 0 | 841 ms |
| | The same on a starved machine | 400/s; 70 s | 68% | 14; 0.4; 0.16 | 29 ms | 96%; 0.01% | Infinite |
| | | 1,000/s; 70 s | 40% | 9; 0.3; 0.12 | 16 ms | 43%; 0 | Infinite |

The figures are for each query that was sent, so a refused query lowers them. No run had a wrong answer, a lost ID or a read above a cap.

Two mistakes cost time. `lto = "off"`, chosen for quick builds, also stops inlining between a crate's codegen units: closures and `array::map` then led the profiles, and two runs showed no
gain in CPU. And the runs had no baseline on their own machine. The starved machine was useful by accident: with about ten cores, scans and refused queries took the CPU, the limit for a site refused
hot variants too, and only 453 interactive queries completed.

### `1debbe57`, 400/s for 60 s

| Subject | Measure | First 10 s | Afterwards |
| --- | --- | --- | --- |
| Whole | Busy; partial | 9%; 0 | 0; 0 |
| | Service CPU for a query | 46 ms | 28 ms |
| Median; p99, ms | Hot variant | 209; infinite | 7; 250 |
| | Uniform variant | 720; infinite | 83; 476 |
| | Hot region `count` | 1,076; infinite | 15; 545 |
| | Hot `records` | 505; infinite | 15; 493 |
| | Uniform region `count` | 1,790; infinite | 383; 734 |
| | Uniform `records` | 2,492; infinite | 467; 841 |
| | Scan, in the whole run | | 14,500; 23,200 |
| Machine | Computing; kernel and network; disk | 42%; 24%; 1% | 27%; 12%; 1% |
| | Idle; stolen | 22%; 12% | 56%; 4% |
| | Runnable threads | 52 | 19 |

After 10 s, the last ones wait for the slow sites, within 1.3 times the limit. Before, they wait for the largest site, whose limit gave all busy responses, and 13% of the service's time is the first touch of new memory.

## After: `fbf0808d`, 70 s, seed 8101

This machine had the same CPU as that of the first table, and also lost 1 to 2% of its time. The commit adds a wait before a site's first refusal, and exempts the loads of hot blocks from its limit.

| Subject | Measure | 400/s: first 10 s | Afterwards | 1,000/s: first 10 s | Afterwards | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| Whole | Busy; partial | 0; 0 | 0; 0 | 38%; 0 | 0.08%; 0 | 0 |
| | Worst class's p99 | 4,919 ms | 735 ms | Infinite | 2,138 ms | 665 ms |
| | Service CPU for a query | 52 ms | 24 ms | 23 ms | 19 ms | 4.2 ms |
| | Reads; MB; MB of the largest site, for a query of the whole run | | 37; 1.7; 0.75 | | 25; 1.1; 0.51 | 60; 0.3; 0.1 |
| Median; p99, ms | Hot variant | 227; 2,726 | 6; 172 | 1,270; infinite | 11; 338 | |
| | Uniform variant | 717; 2,527 | 73; 408 | Infinite | 107; 1,141 | |
| | Hot region `count` | 1,177; 3,953 | 13; 458 | Infinite | 24; 829 | |
| | Hot `records` | 628; 4,919 | 14; 559 | 2,591; infinite | 20; 791 | |
| | Uniform region `count` | 1,781; 3,693 | 380; 666 | Infinite | 419; 1,624 | |
| | Uniform `records` | 2,159; 4,760 | 429; 735 | Infinite | 476; 2,138 | |
| | Scan, in the whole run | | 11,500; 22,700 | | 11,600; 27,000 | |
| Machine | Computing; kernel and network; disk | 42%; 30%; 2% | 24%; 10%; 1% | 52%; 26%; 0 | 50%; 17%; 2% | |
| | Idle; stolen | 26%; 1% | 63%; 2% | 20%; 1% | 31%; 1% | |
| | Runnable threads | 55 | 16 | 53 | 36 | |
| Processes | Workers; coordinators; sites | | 17%; 12%; 4% | | 33%; 26%; 7% | |

The reads are below their "limit", because that assumes no cache for uniform queries, and the exomes' pages are now read ahead and kept. Warm, the key number at 400/s is 1.1 times its limit.
At 1,000/s, the p99 after 10 s is mostly that of seconds 10 to 15, and of the first two seconds of the second wave. From second 32 on, each second's p99 over all classes is 460 to 660 ms.

A third run at 1,000/s shared its machine with tests that took 30% of it, and lost another 5%. Half of its queries were busy throughout, and none was partial. So 1,000/s has little slack on 32 cores.

## What stands in the way

| Target | Obstacle | Measurement |
| --- | --- | --- |
| 3 s and no busy response on empty caches | Every query is uncached until its hot block exists, and the three coordinators' loads compete with those queries. The workers then take 58% of the machine, and 21% of their time is the first touch of new memory, which is slow in these virtual machines. The guess that the largest site's single thread is full was wrong: no site used over 0.4 cores. | At 1,000/s, the first block arrives after 4 s and the last after 9 s, with a read delay of 1.2 to 1.6 s |
| 0.3 MB from the largest site | The first read of the Calls pages of datasets with withdrawals, and the Counts pages of `records`. Both are needed once for each position, and a run touches most positions only once. | [16.5 and 9.2 MB](masked-pages.md) for an uncached `records` |
| 18 ms | A flat profile of cache misses: no function has over 7% of its process | [100 µs a task and 150 µs a read](fixed-costs.md); [rows at four times their floor](row-batches.md) |

The profile of the first 4 s is from a further run on a machine with an older CPU, where 55% of the first 10 s were busy.

## Other runs of `fbf0808d`

Both had that older CPU.

| Run | Stolen | Result |
| --- | --- | --- |
| 400/s for 70 s, seed 8101, with `--tuning worker.reads_region_counts=false`, as for summaries without the section | 15% | 63 reads, 2.9 MB, and 0.99 MB from the largest site for a query; 50 ms of CPU; 15% busy, 2 partial; scans 75 s. With the section, 37 reads, 1.7 MB and 0.75 MB. The times have no baseline on this machine. |
| `power-loss` on `full` at peak load, seed 8103 | 1% | None busy or partial. A p99 of 7.8 s at the onset, and 184 ms after the recovery. |

Not run: several machines, `consortium-outages`, and killed nodes at 60% of the highest rate.

## Alternated with 0.4

[A table](measurements/first-builds-of-0.5.md#300-sites) has the runs of `0186f50c` on seeds 8400 to 8402, on yet another machine. They confirm 400/s. They do not confirm the single run at 1,000/s above, which had no busy response after 11 s:
here 1,779, 15,841 and 5,303 came after the first 10 s, the first of them while the host withheld almost nothing. That run was therefore the best case. At 1,000/s a query took 20 to 23 ms of CPU, against 22 to 25 ms with 0.4, each for the queries that were sent.
