# What each switch gains alone

## Problem

Most changes were timed cumulatively, once, or while the host withheld CPU time. The only earlier ablation (`peak-tuning.md`) had one run
of each switch and a disturbed default, and it showed no gain from `storage.priority` or `storage.bulk_window`. That was wrong.

## Method

```sh
python3 benchmarks/ablation.py --federation peak --seed 301 --repeat 3 peak interactive scans
```

The full `peak` federation ran on 32 AMD EPYC cores that ran nothing else. Each run starts a new cluster with one switch changed, and
every switch runs on the same three seeds as the default, in reverse order on odd seeds. Semicolons separate the seeds. CPU is in seconds, and
steal is the CPU time that the host withheld during the run, of about 1,200 core-seconds in `peak` and 700 in `interactive`. A p99 is that of the worst
class, and is infinite if over 1% of the class was busy, partial or failed. The runs are short, so the first second, with empty caches,
weighs more than in 120 s. **No run had a wrong answer, a lost ID or a read above a cap.**

<!-- conclusions -->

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
