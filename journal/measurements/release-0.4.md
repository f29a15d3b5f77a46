# The measurements of 0.4

Every run at full size before the release, with its commit. [Performance](../../docs/performance.md) quotes only those of `505511f8`; the later fixes change only a replica's repair, an error code and a task's third attempt. No run had a wrong answer, a lost ID or a read above a cap.

## Method

Each group of runs had a new, otherwise idle virtual machine with 32 AMD EPYC cores and 128 GiB, on a host with other tenants. Builds had the release profile with 16 codegen units instead of 4.
Each run started a new cluster of 3 coordinators and 4 workers, with `--start-delay-s 8`. `full` had `--cache-mib 32768`, or 65536 with `--resident`.
"p99" is that of the worst class, in which a busy or partial answer is infinite. "Later" omits the first 10 s. CPU is the service's, for each query sent. Bold figures miss their target.

A row is one run unless it names several seeds. Each version used its own generator and driver, so equal seeds do not give equal queries. Most runs are shorter than the 120 s of a headline, which gives empty caches more weight.

## `505511f8`, the release

Seeds 7401 to 7403, alternated with `0678595` (0.3).

| `full` at peak load, 60 s | Target | 0.4 | 0.3 |
| --- | --- | --- | --- |
| p99, ms | 150 | **160; 163; 164** | 191; 194; 194 |
| The same in the first 10 s | | 189; 182; 187 | |
| `exists` p99, ms | 10 | **12**; 10; **11** | 21; 21; 19 |
| Slowest scan, ms | | 444; 362; 515 | 490; 500; 655 |
| Hedges at the stalling site | 30% | 17.1; 17.5; 17.4% | 8.4; 9.2; 8.7% |
| Reads, thousands | | 196; 192; 176 | 153; 159; 149 |
| Read, GB | | 9.2; 8.7; 7.8 | 7.2; 7.4; 6.9 |
| Coordinators' CPU, s | | 81; 77; 71 | 172; 159; 159 |
| Workers' CPU, s | | 83; 77; 70 | 86; 79; 76 |
| Memory of a worker, GiB | | 8.1 | 4.2 |
| Start, s | | 6.0; 7.1; 6.3 | 27.8; 26.6; 27.5 |

0.4 then loads 24.7 GB of resident keys, which took 4 to 11 s in other runs.

| `full` at 6,000/s without scans, 15 s | Target | 0.4 | 0.3 |
| --- | --- | --- | --- |
| p99, ms | 300 at 10,000/s | **1,115; 787; 642** | Infinite; infinite; 957 |
| Later | | 243; 226; 219 | |
| Busy, of 90,000 | None | 0; 0; 0 | 1,165; 544; 0 |
| CPU, ms | 1.0 | **3.5; 3.4; 3.4** | 3.4; 3.3; 3.3 |

At 3.4 ms, 10,000/s would need 34 cores for the service alone. 0.3's driver used more than a core, which may add to its latency.

`peak` at peak load for 30 s, on the seeds 7501 to 7503, alternated. The run has one wave of scans, as each 30 s of a full run do, but its caches are colder.

| Measure | Target | 0.4 | 0.3 |
| --- | --- | --- | --- |
| p99, ms | 175 | **201; 198; 228** | 231; 213; 209 |
| Workers' CPU, s | 900 in 120 s, or 35% below 0.3 | **499; 545; 547** | 443; 460; 447 |
| Coordinators' CPU, s | | 48; 51; 52 | 89; 89; 91 |
| Slowest scan, s | | 18.5; 19.2; 19.7 | 17.0; 17.0; 16.7 |
| Start, s | 20 | 19.2; **21.8; 21.4** | 41.2; 39.6; 40.0 |

The ranges of the p99 overlap. The workers' extra time is probably the [rules for calls and their quality](../file-path.md).

| Scenario | Seed | Result |
| --- | --- | --- |
| `hot-variants` at 18,000/s, 15 s | 7501 to 7503 | None busy. **137; 182; 128 ms**, later **35; 34; 27 ms**. 0.61 to 0.64 ms of CPU, of which 88% at the coordinators |
| `consortium` at 1,000/s with one wave of scans, 25 s | 7505 | **16,705 complete, 8,475 busy, 10 partial**. Absent variants without a read: p50 196 ms, **p99 2,439 ms**. Scans took 36 s. Start **62 s** |
| `consortium-outages` at 1,000/s with one wave of scans, 25 s | 7506 | **16,378 complete, 8,311 busy, 713 partial**. A fifth to a quarter of the variants were busy. Start **61 s** |
| `consortium-outages --mix variants` at 750/s, no scans, 30 s | 7504 | All 22,513 complete; p50 8 ms, **p99 81 ms**; 7.4 ms of CPU. Start **61 s**. Both outage runs ended within the first outage. |
| `site-hung`, 45 s | 7405 | None busy. Answers that lack the site: p99 3,836 ms in the first 5 s, then 148 ms. 19 partial in the 5 s after the recovery, then none. |
| `site-slow`, 45 s | 7405 | None busy. 43 answers lacked the site, with a p99 of 160 ms. The others waited: p99 8.1 s in the first 5 s, then 4.5 s. None partial after the recovery. |
| `consortium` at 400/s with one wave of scans, 30 s | 7404 | **1,286 busy and 6 partial** of 12,215; all but 10 in the first 10 s. From second 18, each second's p99 over all classes was 679 to 942 ms. Absent variants without a read: p50 27 ms, **p99 1,831 ms**. Scans took 25 s. 52 ms of CPU and 80 reads a query. Start 57 s; idle **0.35 cores**. |

## `74653989`

One run each.

| Scenario | Seed | Target | Result |
| --- | --- | --- | --- |
| `annotate`, 60 s | 7101 | 60 s; others 250 ms | 4,979,121 variants in 27.2 s. Others: **258 ms** (284 in the first 10 s, later 234). A site sent 858 MB at the median. |
| The same, resident | 7102 | 10 s; others 250 ms | 9.7 s; others 138 ms. 49.4 GB loaded in 13 s. |
| `follow-up`, 180 s | 7103 | 60 s; others 250 ms | 173,410 events, none wrong, after 10.8 s (p50) and at most 46.6 s. Others: 197 ms. Scans had a p99 of 14.6 s instead of 0.4 s; evaluations have the same priority. |
| `classification` on `hospitals`, 45 s | 7104 | 500 ms | 381 ms over 453 counts; others 199 ms |
| `peak` on `hospitals`, 45 s | 7104 | | 192 ms (0.3, earlier: about 240); slowest scan 0.8 s; 6.3 ms of CPU |
| `site-unavailable`, 45 s | 7105 | None busy; 300 ms; complete after 5 s | None busy. Answers that lack the site: 3,740 ms in the first 5 s, then 225 ms. 2 partial in the second after the recovery. |
| `site-slow`, 45 s | 7105 | The same | None busy; 38 lacked the site, 149 ms |
| `site-hung`, 45 s | 7106 | The same | None busy; 3,647 ms, then 151 ms; 8 partial in the second after the recovery |
| `flood`, 45 s | 7106 | Others 500 ms | Others 238 ms, none of them busy or partial. The flooding user got 89,090 busy responses. |
| `waiting`, 150 s | 7107 | 200 MB; others 250 ms; end within 120 s | All ended 22 s after the site's return. Others: **259 ms** during the outage, 304 ms in the next 5 s, then 239 ms. The three coordinators had 2,457 MiB in all; no run without waiting queries isolates their share. The host withheld 140 CPU s. |

`benchmarks/hospitals.py hospitals speed`, against 2 and 3 million records/s a core, and 0.8 of linear. The profile is [flat](../summary-parts.md#tuning).

| Files | Million records/s a core | Of linear on 16 threads | Size |
| --- | --- | --- | --- |
| 2,000 genome VCFs | **1.36** | **0.71** | 11.0% |
| 250 genome gVCFs | **1.51** | **0.52** | 14.0% |
| 20,000 exome VCFs | **0.57** | **0.32** | 28.6% |
| 2,000 exome gVCFs | **1.10** | **0.43** | 9.2% |

## `c29059ad`, before the read window

The driver had one sender thread for each 12,500 queries/s; see [below](#the-drivers-sender).

| Scenario | Seed | Result |
| --- | --- | --- |
| `full` at 6,000/s, 15 s, with two scrapes of metrics a second | 7201 to 7203 | **9,765; 1,327; 1,154 ms**; later 6,984; 223; 227 ms. None busy; 3.4 to 3.6 ms of CPU |
| The same, resident, 20 s | 7209 | **12,149 ms**, with a median of 6.0 s; the driver lagged by 1.7 s |
| The same at 10,000/s | 7209 | **9,822 ms**, with a median of 4.7 s |
| `hot-variants` at 400/s and 4,000/s, 25 s, without idle CPU | 7207 | **2.07 and 1.02 ms** of CPU, against 1.0 and 0.15; three quarters at the coordinators. p99 104 and 92 ms |
| `hot-variants` at 30,000/s, 30 s | 7208 | **29% busy**; 21,200 answers a second, at 0.62 ms of CPU each |
| `hot-variants` at 10,000/s, the leader killed | 7208 | No figures: a timeout of 150 s ended it. The repetition below needed 76 s for its checks alone. |
| `surge` on 4 cores, 2,100/s and 7,000/s | 7210 | None partial; 1,537 and 1,562 answers a second; cached p99 **1,214 and 943 ms** |
| `consortium` at 1,000/s with scans, 35 s | 7204 | **23% complete, 17% partial, 60% busy**. Start **63 s**; idle **0.37 cores**. The host withheld 114 CPU s. |
| `consortium-outages --mix variants` at 750/s, no scans, 45 s | 7205 | All 33,406 complete; p50 8 ms, **p99 90 ms**; 6.5 ms of CPU. Start 66 s; idle 0.73 cores |
| `consortium-annotate`, 30 s | 7206 | **98,006 variants/s**, none partial. Of the 1,000 other queries a second, **31% complete, 21% partial, 47% busy** |

## `1b4aae07`, with the read window

| Scenario | Seed | Result |
| --- | --- | --- |
| `full` at 6,000/s, 15 s | 7201 to 7203 | **Infinite (1,456 busy in the first 4 s); 785; 997 ms**; later 275; 217; 239 ms |
| The same with one sender thread | 7201 | **1,257 ms**, later 236 ms |
| Resident, 6,000/s, 15 s | 7209 | **769 ms**, later 181 ms; median 19 ms; 3.5 ms of CPU |
| Resident, 10,500/s, 15 s | 7209 | **13% busy**; 9,100 answers a second, against 18,000 |
| `hospitals`, `summarized-withdrawals` at 5,000/s, 15 s | 7307 | 240 ms (0.3, earlier: 2.7 s); 2.7 ms of CPU. The target's 6,000/s was not run. |
| `hot-variants` at 10,500/s, the leader killed at second 15 of 30 | 7305 | None busy or partial. In the next 10 s, 32 ms at the other coordinators, against 250 ms. The rate is half of what the service reaches, not of the target. |
| A worker killed at 3,600/s, at second 14 of 25 | 7305 | None busy or partial; the worst second had **1,433 ms**, and 7 of the 11 were above 300 ms |
| `crash-loop`, 70 s, 200 sites of 15,000 people at scale 0.05, caps of 2 and 4 | 7306 | All 1,385 complete; 391 ms |
| `power-loss` at peak load, at second 11 of 35 | 7306 | **5,802 busy and 3,661 partial** of about 9,500 later queries, up to the end of the run. Scans took 58 s. |
| `surge` on 4 cores, 4,500/s for 10 s | 7303 | None partial; 1,610 answers a second; cached p99 **641 ms**; 3 busy after its end |
| The same, 15,000/s | 7304 | None partial; 1,104 answers a second; cached p99 **713 ms**; 24 busy after its end, all within 1 s |
| `consortium` at 250/s without scans, 25 s | 7308 | All complete; **4,145 ms**, later 1,195 ms. 63 ms of CPU, later 47 ms. Start **64 s** |

The likely cause after the power loss, which was not isolated: the permits that the workers held stay in [quarantine](../grants.md) for 73 s, which leaves the restarted workers about a tenth of each cap. The scans ended 77 s after the fault.
An [earlier run](../consortium.md#default-settings) without scans had no busy or partial answer.

`benchmarks/central_peer.py --duration-s 5` on four cores, one run, in CPU ms for each query. The targets are a quarter, a half and a half of the peer's best.

| Query | fedvar | `chdb` 4.4 | Debian's server | Ratio to the best |
| --- | --- | --- | --- | --- |
| A variant | 0.57 | 0.88 | 0.96 | **0.65** |
| A region's rows, JSON; Arrow | 5.3; 5.6 | 8.1; 6.5 | 4.2 | **1.25** |
| A list of 10,000, JSON; Arrow | 653; 714 | 178; 167 | | **3.9** |

## Not run

- Any run of 120 s, three runs of `consortium` or of the central peer, and the default 4 codegen units.
- A worker that is added or restarted, `hospitals` at 6,000/s, and the pool of htslib readers.
- A search for the highest rate that meets a p99. The rates above were chosen beforehand.

## The driver's sender

Some runs at 6,000/s had waits of 3 to 12 s without a busy response, which were first attributed to admission. Metrics of such a run (seed 7201) showed otherwise: queries took 15 to 120 ms in the coordinator,
12 to 45% of the machine was idle, and the connections rose to the driver's limit of 4,000. The driver used 15 CPU s and 2 GiB, against 9 s and 0.4 GiB in good runs.

One thread sent up to 12,500 queries/s, a limit that was calibrated on hot variants. A query of the usual mix costs it 0.10 to 0.17 ms, so it was 60 to 100% busy. `1b4aae07` uses one thread for each 1,500 queries/s.

None of the eight later runs with more threads, at 6,000/s or above, had such waits, and the resident median fell from 6.0 s to 19 ms on the same seed. That is not proof: the read window arrived at the same time, and one run with the
window and one thread was also good. Earlier figures of 0.4 at several thousand queries a second may include the driver's delay.
