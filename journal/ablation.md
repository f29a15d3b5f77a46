# What each switch gains alone

## Problem

Most changes were timed cumulatively, once, or while the host withheld CPU time. The only earlier ablation (`peak-tuning.md`) had one run
of each switch and a disturbed default, and it showed no gain from `storage.priority` or `storage.bulk_window`. That was wrong.

## Method

```sh
python3 benchmarks/ablation.py --federation peak --seed 301 --repeat 3 peak interactive scans    # --help lists the other experiments
```

The full `peak` federation ran on 32 AMD EPYC cores that ran nothing else. Each run starts a new cluster with one switch changed, and
every switch runs on the same three seeds as the default, in reverse order on odd seeds. Semicolons separate the seeds. CPU is in seconds, and
steal is the CPU time that the host withheld during the run, of about 1,200 core-seconds in `peak` and 700 in `interactive`. A p99 is that of the worst
class, and is infinite if over 1% of the class was busy, partial or failed. The runs are short, so the first second, with empty caches,
weighs more than in 120 s. **No run had a wrong answer, a lost ID or a read above a cap.**

## Gains

| Feature | Where it matters | Without it |
| --- | --- | --- |
| Shared scans | `peak`, `scans` | At most 1 of 200 scans ends in time. |
| Window cache | 1,500 queries/s | 34 to 49% of the queries are busy. |
| Priority of reads | `peak` | The p99 is 9 to 12 times higher. |
| Reserved decoding threads | `peak` | The p99 is 4 to 6 times higher; scans end 0.5 to 2 s sooner. |
| Bulk window | `peak` | The p99 is about 3 times higher; scans end 0.5 to 1.4 s sooner. |
| Hedged reads | `peak` | The p99 is 2.1 to 2.4 times higher, for 7 to 8% fewer reads. |
| Hedged reads and hedged tasks together | 400 queries/s | The p99 is 8 s (one run). |
| Merged ranges | 1,500 queries/s; `scans` | 1.9 times the reads and a p99 of 946 ms or more; 30 times the reads and 18 to 36% more time. |
| Cached shard totals | a second wave of scans | 33 to 43% more bytes and 26 to 39% more worker CPU; no query is slower. |
| Cached shard rows | a second wave of scans | 28 to 34% more reads, 21 to 23% more bytes, and scans 0.6 to 2.4 s longer. |
| Interpolated range ends | 1,500 queries/s | 9 to 10% more bytes. |
| Adaptive instead of fixed hedging | `slow-site` | 3 to 4 times the hedges at the slow site; no p99 differs clearly. |
| Result delay | 1,500 queries/s | 7% more coordinator CPU. |
| Hot zones; pending misses | 1,500 queries/s | 2% and 1% more reads. |
| `SCHED_IDLE` for scans | `peak` | With a niceness of 10, the p99 is 11 to 16 ms higher on each seed, which is less than the spread between seeds. |

These show **no gain** that the runs can resolve:

- `worker.shares_reads`: the reads, bytes and CPU time are equal. `hot` and `no-cache`, where equal reads should be more frequent, were not tried.
- `worker.reserves_network_threads` and `worker.scan_network_niceness`: two of three runs equal the default, and the first is worse (248 and 311 against 214 ms).
  They were built for small workers (`scale-out.md`), which these runs do not have.
- `query.hedge_tasks` while reads are hedged, even with a paused worker, which `query.avoid_silent_workers` probably covers first.
- `storage.congested_part_size_kib`: two runs without it are about 200 ms worse than their neighbours, and one is not. At 1,500 queries/s, the default's own p99
  ranges from 299 to 737 ms between seeds, so that scenario resolves only large differences in latency.

No default lost clearly to its alternative. `storage.readers_per_site=1` is at least as fast, and is off because a dead worker then stops its sites (`placement.md`).

## `peak`

Commit `6315c79`, 20 s with one wave of scans, seeds 301 to 303.

| `--tuning` | p99 ms | p50 ms | Slowest scan s | Reads, thousands | GB | Worker CPU | Coordinator CPU | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| default | 214; 191; 193 | 9; 8; 8 | 22.4; 21.5; 21.4 | 114; 112; 114 | 22.4; 22.3; 22.6 | 353; 334; 348 | 46; 44; 43 | 3; 0; 1 |
| `storage.priority=false` | 1,973; 2,027; 2,297 | 9; 8; 8 | 21.6; 21.8; 21.4 | 115; 112; 114 | 22.3; 22.3; 22.6 | 358; 345; 335 | 47; 46; 42 | 3; 0; 0 |
| `worker.reserves_decode_threads=false` | 889; 1,177; 706 | 13; 16; 12 | 20.2; 21.0; 20.4 | 113; 112; 113 | 22.2; 22.3; 22.5 | 309; 327; 287 | 36; 39; 34 | 0; 0; 2 |
| `storage.bulk_window=false` | 547; 662; 590 | 8; 8; 8 | 21.0; 21.0; 20.9 | 115; 113; 115 | 22.4; 22.3; 22.6 | 345; 338; 330 | 45; 44; 41 | 1; 0; 0 |
| `storage.hedging=off` | 444; 462; 454 | 9; 9; 9 | 21.8; 21.1; 21.0 | 106; 104; 105 | 21.7; 21.7; 22.0 | 350; 350; 342 | 47; 47; 44 | 3; 2; 1 |
| `storage.hedging=fixed` | 242; 204; 195 | 8; 9; 9 | 21.8; 21.9; 22.0 | 112; 112; 112 | 22.2; 22.4; 22.5 | 332; 358; 350 | 44; 47; 45 | 0; 3; 1 |
| `worker.shares_scans=false` | 246; 203; 208 | 9; 9; 17 | 0; 0; 1 of 200 had ended after 40 s | 176; 171; 155 | 58.6; 57.0; 43.9 | 1,134; 1,131; 993 | 44; 45; 45 | 1; 1; 97 |
| `query.placement=site` | 200; 197; 189 | 8; 9; 9 | 20.2; 24.2; 21.3 | 115; 115; 115 | 22.2; 22.4; 22.6 | 327; 347; 348 | 43; 46; 45 | 0; 1; 1 |
| `storage.readers_per_site=1` | 203; 186; 204 | 9; 9; 9 | 22.3; 22.3; 20.8 | 110; 109; 111 | 22.0; 22.0; 22.5 | 344; 338; 336 | 46; 45; 43 | 3; 1; 0 |
| `storage.readers_per_site=4` | 273; 191; 211 | 9; 9; 8 | 21.6; 21.8; 21.5 | 118; 116; 119 | 22.7; 22.7; 22.8 | 355; 359; 336 | 47; 47; 43 | 1; 1; 0 |
| `worker.reserves_network_threads=false` | 248; 192; 203 | 8; 8; 15 | 20.9; 21.0; 24.3 | 112; 112; 116 | 22.2; 22.3; 22.7 | 327; 324; 377 | 42; 44; 49 | 0; 0; 52 |
| `worker.scan_niceness=10` | 230; 202; 207 | 10; 10; 14 | 20.8; 21.4; 21.1 | 114; 112; 113 | 22.3; 22.3; 22.6 | 324; 329; 355 | 39; 40; 40 | 0; 0; 11 |
| `worker.scan_network_niceness=0` | 311; 196; 214 | 9; 14; 17 | 21.1; 22.1; 26.8 | 115; 112; 118 | 22.3; 22.3; 23.2 | 343; 357; 400 | 45; 46; 50 | 0; 34; 101 |

## `interactive` at 1,500 queries/s

Commit `6315c79`, 12 s, seeds 301 to 303. Time ran out before the default and the placements had run on seed 303; compare that seed's other rows with each other.
The host withheld about a tenth of the CPU time on seed 302, but hardly during its default.

| `--tuning` | p99 ms | p50 ms | Reads, thousands | GB | Worker CPU | Coordinator CPU | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| default | 607; 562 | 13; 14 | 259; 256 | 13.0; 12.9 | 190; 184 | 45; 44 | 1; 7 |
| `worker.caches_windows=false` | infinite: 34; 49; 37% busy, and 3; 4; 9 partial | 2,298; 5,181; 2,911 | 422; 304; 420 | 19.9; 15.6; 21.0 | 285; 260; 268 | 29; 25; 30 | 1; 60; 0 |
| `worker.merges_ranges=false` | 946; infinite (454 busy, 25 partial); 1,961 | 35; 338; 19 | 491; 426; 483 | 15.0; 13.1; 14.8 | 219; 218; 210 | 38; 30; 39 | 1; 99; 0 |
| `worker.interpolates_range_end=false` | 778; 585; 899 | 19; 47; 15 | 259; 255; 253 | 14.3; 14.1; 14.0 | 191; 185; 187 | 43; 34; 45 | 10; 62; 5 |
| `storage.congested_part_size_kib=1024` | 813; 451; 853 | 18; 50; 14 | 255; 254; 250 | 12.9; 12.9; 12.7 | 191; 185; 187 | 44; 34; 45 | 13; 68; 5 |
| `worker.counts_pending_misses=false` | 727; 595; 735 | 15; 20; 11 | 263; 260; 254 | 13.1; 13.1; 12.8 | 193; 186; 184 | 45; 41; 44 | 2; 19; 0 |
| `worker.admits_hot_zones=false` | 666; 592; 665 | 16; 49; 11 | 265; 262; 257 | 13.1; 13.0; 12.8 | 192; 187; 183 | 44; 33; 44 | 2; 58; 0 |
| `worker.result_delay_ms=0` | 674; 420; 630 | 16; 67; 11 | 259; 256; 253 | 12.9; 12.9; 12.7 | 192; 185; 184 | 48; 35; 48 | 1; 70; 0 |
| `worker.shares_reads=false` | 671; 379; 576 | 15; 45; 13 | 259; 256; 253 | 12.9; 12.9; 12.7 | 188; 183; 184 | 45; 34; 45 | 2; 68; 2 |
| `query.placement=site` | 2,387; 2,122 | 12; 71 | 269; 267 | 13.1; 13.3 | 189; 185 | 47; 33 | 1; 90 |
| `storage.readers_per_site=1` | 450; 412 | 13; 53 | 270; 267 | 13.1; 13.1 | 190; 185 | 45; 33 | 1; 76 |
| `storage.readers_per_site=4` | 725; 439 | 12; 54 | 256; 252 | 13.1; 13.0 | 191; 186 | 45; 32 | 0; 73 |

## `scans`

Commit `6315c79`, 200 scans of the largest contig, seeds 301 to 303, without steal.

| `--tuning` | Slowest scan s | Reads, thousands | GB | Worker CPU |
| --- | --- | --- | --- | --- |
| default | 1.83; 1.84; 1.97 | 2.0; 2.0; 2.2 | 1.42; 1.47; 1.57 | 32; 34; 33 |
| `worker.shares_scans=false` | none had ended after 21 s | 30.9; 31.5; 33.0 | 21.3; 21.5; 22.5 | 637; 633; 636 |
| `worker.merges_ranges=false` | 2.29; 2.17; 2.68 | 60.9; 61.6; 61.4 | 1.93; 1.94; 1.94 | 46; 46; 44 |
| `query.placement=site` | 2.12; 1.99; 1.85 | 2.2; 2.0; 2.1 | 1.48; 1.43; 1.42 | 32; 31; 30 |
| `storage.readers_per_site=1` | 1.90; 1.72; 1.81 | 1.9; 1.8; 1.8 | 1.33; 1.32; 1.32 | 31; 32; 30 |
| `storage.readers_per_site=4` | 1.78; 1.61; 1.61 | 2.1; 2.0; 1.9 | 1.49; 1.42; 1.37 | 34; 33; 31 |

## Placement at 1,500 queries/s again

Commit `541b98f`, which has the order of scans, the vector inflater and the fix for starved follow-up reads. 12 s, seeds 311 to 313.

| `--tuning` | p99 ms | p50 ms | Reads, thousands | GB | Worker CPU | Coordinator CPU | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| default | 299; 555; 737 | 24; 19; 11 | 252; 247; 249 | 12.4; 12.3; 12.1 | 187; 185; 182 | 43; 45; 46 | 19; 10; 0 |
| `query.placement=site` | 338; 1,040; 363 | 18; 19; 12 | 262; 253; 256 | 12.7; 12.4; 12.3 | 186; 188; 184 | 45; 46; 47 | 6; 10; 1 |
| `storage.readers_per_site=1` | 338; 569; 467 | 28; 13; 11 | 262; 252; 257 | 12.7; 12.3; 12.3 | 187; 182; 182 | 41; 46; 46 | 26; 1; 0 |
| `storage.readers_per_site=4` | 395; 666; 696 | 28; 14; 12 | 250; 245; 247 | 12.4; 12.2; 12.1 | 186; 186; 184 | 40; 47; 47 | 34; 2; 2 |

## Two waves of scans

Commit `541b98f`, `peak` for 31 s, seeds 311 to 313. Time ran out before the third default. The p50 is 8 to 10 ms throughout.

| `--tuning` | p99 ms | Slowest scan s | Reads, thousands | GB | Worker CPU | Coordinator CPU | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| default | 192; 189 | 17.0; 17.4 | 166; 171 | 29.0; 30.3 | 487; 531 | 75; 77 | 5; 5 |
| `worker.caches_shard_totals=false` | 189; 196; 199 | 17.7; 17.4; 17.3 | 177; 171; 178 | 41.4; 40.3; 40.5 | 676; 670; 664 | 79; 79; 83 | 16; 8; 15 |
| `worker.caches_shard_rows=false` | 190; 196; 205 | 19.5; 18.0; 19.1 | 223; 219; 222 | 35.6; 36.5; 35.8 | 550; 557; 589 | 76; 72; 81 | 5; 7; 22 |

## Hedging without scans

Commit `541b98f`, 400 queries/s, seeds 311 to 313, with at most 4 s of steal. The last three rows have one run.

| Experiment | `--tuning` | p99 ms | p50 ms | Reads, thousands | GB | Worker CPU | Partial |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `uneven`, 12 s | default | 236; 210; 238 | 7; 7; 8 | 70.4; 69.8; 70.8 | 3.6; 3.6; 3.7 | 54; 57; 60 | 0 |
| | `storage.hedging=fixed` | 227; 203; 238 | 8; 7; 8 | 67.6; 67.3; 68.0 | 3.5; 3.5; 3.6 | 55; 55; 57 | 0 |
| `slow-site`, 15 s | default | 6,326; 6,533; 8,233 | 393; 432; 359 | 88.5; 87.2; 89.1 | 4.6; 4.5; 4.6 | 72; 69; 75 | 0; 0; 3 |
| | `storage.hedging=fixed` | 6,851; 8,841; 8,231 | 415; 605; 514 | 86.9; 85.8; 87.5 | 4.5; 4.5; 4.5 | 76; 73; 75 | 0; 1; 1 |
| `worker-paused`, 8 s | default | 512; 502; 527 | 9; 10; 9 | 53.8; 52.6; 53.3 | 2.8; 2.8; 2.8 | 42; 42; 42 | 0 |
| | `query.hedge_tasks=false` | 529; 514; 533 | 9; 11; 10 | 53.9; 52.5; 52.7 | 2.8; 2.8; 2.8 | 42; 44; 43 | 0 |
| `stalls`, 10 s | default | 185 | 9 | 61.0 | 3.2 | 52 | 0 |
| | `query.hedge_tasks=false` | 200 | 10 | 61.1 | 3.2 | 55 | 0 |
| | that and `storage.hedging=off` | 8,010 | 8 | 55.2 | 2.9 | 50 | 0 |

## Hot genes and overload

Commit `541b98f`, seeds 311 to 313, with at most 2 s of steal.

| `quiet`, 20 s | p99 ms | Reads, thousands | GB |
| --- | --- | --- | --- |
| 400 queries/s, 70% on hot genes | 192; 187; 191 | 116; 113; 117 | 5.9; 5.8; 6.0 |
| `--rate 120 --hot-percent 0` | 198; 185; 189 | 115; 108; 110 | 5.7; 5.6; 5.4 |
| Highest ratio at one site (target 1.5 for reads) | | 1.05; 1.09; 1.12 | 1.07; 1.08; 1.16 |

| `interactive --rate 6000`, 15 s | Runs |
| --- | --- |
| Complete | 69,651; 72,591; 69,576 |
| Busy (429) | 22.6; 19.9; 22.7% |
| Partial | 6; 5; 11 |
| p50 ms | 381; 331; 427 |
| Largest worker, MiB | 822; 804; 829 |
| Largest coordinator, MiB | 531; 524; 545 |

## The peer

`quiet` for 20 s with `--drain-timeout-s 10`, on the same machine with at most 4 s of steal. The choice of `--readers` is from one run each on seed 400, and the
other rows are of seeds 401 to 403.

| `--readers` | 20 queries/s: p50; p99 ms | 30 queries/s: p50; p99 ms | 50 queries/s |
| --- | --- | --- | --- |
| **4** | 832; 1,567 | 6,458; infinite (21 unanswered) | |
| 8 | 1,907; 3,287 | 6,682; infinite (47 unanswered) | |
| 16 | 1,191; 3,285 | 5,000; 8,222 | 394 of 1,006 unanswered |

We expected more readers to raise the limit, because the pool then uses only about 10 cores. They did not, and we did not isolate what limits it.
16 readers drain an overload sooner, but no setting keeps the p99 within 1 s at 20 queries/s. 8 and 16 readers were not tried below that rate.

| Queries/s, 4 readers | p99 ms | p50 ms | GB | Readers' CPU |
| --- | --- | --- | --- | --- |
| 8 | 645; 646; 666 | 218; 213; 220 | 10; 11; 10 | 84; 100; 83 |
| 16 | 865; 917; 1,181 | 275; 247; 349 | 27; 26; 28 | 169; 164; 162 |
| 24 | 4,656; 2,913; 4,965 | 3,199; 1,399; 4,230 | 40; 40; 43 | 297; 232; 252 |
| 30 | 10,001; 4,626; infinite (15 unanswered) | 6,083; 3,608; 7,105 | 48; 48; 52 | 360; 282; 359 |

`benchmarks/latency.csv` has the medians. For one uncached `contig`, 16 readers keep all cores busy and halve the 67 s of the earlier single run. The two were alternated:

| | Seconds | GB | CPU |
| --- | --- | --- | --- |
| Pool, `--readers 16` | 32.8; 29.8; 32.0 | 2.2; 2.2; 2.2 | 1,011; 902; 974 |
| fedvar `541b98f` | 1.36; 1.17; 1.35 | 1.3; 1.3; 1.3 | 22; 20; 22 |
