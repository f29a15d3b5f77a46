# The first fast builds of 0.5 against 0.4

The method is [today's](../../docs/performance.md#method). Bold figures miss their target, and semicolons separate runs.

## 300 sites

`consortium` with default site settings, 200 scans every 30 s and a registration every 5 s. `0186f50c` (0.5) and 0.4 alternated, on three seeds.
The host withheld 33, 724 and 353 s of CPU from 0.5's runs of both rates, and 7, 21 and 639 s from those of 0.4.

| Load | Measure | Target | 0.5 | 0.4 |
| --- | --- | --- | --- | --- |
| 400/s for 120 s | Busy | None | 0; 0; **0.6%**, in the first 10 s | 4.4; 3.3; 7.8% |
| | Partial answers | None | 0; 0; 0 | 30; 0; 91 |
| | p99 in the first 10 s | 3 s | **6.5 s; 7.2 s; infinite** | Infinite |
| | p99 afterwards | 900 ms | 831; 823; **1,242 ms** | Infinite |
| | Slowest scan | 30 s | 27; 24; 27 s | 53; 50; 75 s |
| | Service CPU for a query | 18 ms | **29; 28; 31 ms** | 51; 49; 49 ms |
| | From the largest site, for a query | 0.3 MB | **0.69; 0.65; 0.66 MB** | 1.13; 1.06; 1.03 MB |
| 1,000/s for 60 s | Busy | None | **10; 41; 13%** | 25; 26; 36% |
| | Partial answers | None | 0; 0; **6** | 28; 42; 107 |
| | Slowest scan | 30 s | **61 s; unanswered; 70 s** | 72; 70; 64 s |

[The journal](../where-the-time-goes-on-300-sites.md) has each class, the limits, and what stands in the way.

## 40 sites

`full` at peak load for 45 s. The versions alternated, on three seeds.

| Measure | `c39cf0d1` (0.5) | 0.4 |
| --- | --- | --- |
| p99 | 164; 168; 163 ms | 161; 165; 161 ms |
| p99 of `exists` | 17; 13; 16 ms | 11; 13; 13 ms |
| Slowest scan | 0.4; 0.5; 0.5 s | 0.4; 0.5; 0.8 s |
| Service CPU for a query | 7.0; 6.2; 6.6 ms | 6.0; 6.5; 6.6 ms |
| Read from sites | 2.8; 2.8; 2.8 GB | 6.7; 6.0; 5.7 GB |
| Memory of a worker | 8.3 GiB | 8.1 GiB |
