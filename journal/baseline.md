# The baseline

Commit `8d1467b` is the first that answers end to end. It has the real architecture (Raft, permits,
shards, libdeflate, the SIMD scanner), and no hedging, cache, shared scans or fair shares. Later
versions are measured against it.

```sh
fedvar synth --profile peak --directory peak
fedvar bench --federation peak --seed 101 --drain-timeout-s 100
```

One run on an otherwise idle machine with 32 AMD EPYC cores and 125 GiB: 16.12 GB at 40 sites,
3 coordinators, 4 workers, 400 queries/s for 120 s, 200 scans every 30 s.

| Class | Queries | Unanswered | p50 ms | p99 ms | p99.9 ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| Hot, present variant | 10,986 | 0 | 215 | 8,046 | 8,148 |
| Hot, absent variant | 14,437 | 0 | 214 | 8,043 | 8,110 |
| Hot, region | 8,464 | 0 | 240 | **8,056** | 8,178 |
| Uniform, present variant | 4,973 | 0 | 213 | 8,047 | 8,136 |
| Uniform, absent variant | 5,998 | 0 | 215 | 8,045 | 8,197 |
| Uniform, region | 3,585 | 0 | 236 | 8,056 | 8,187 |
| `count` scan | 720 | 709 | infinite | infinite | infinite |
| `records` scan | 80 | 79 | infinite | infinite | infinite |

- No wrong answer, no lost ID, no read above a cap.
- 12 of the 800 scans had ended 220 s after the start. 23 were refused as busy.
- The sites served 2.12 million reads and 335 GB, which is 21 times the federation.
- CPU: workers 6,488 s, sites 318 s, coordinators 192 s, driver 19 s. The machine was saturated.
- Peak memory: 2,288 MiB for a worker and 1,213 MiB for a coordinator.

Two smaller runs of the same commit on the same machine:

| Scenario | Result |
| --- | --- |
| `contig`: one uncached `count` of chr1 | 1,287 ms, 1.4 GB read, 25 worker CPU seconds |
| `quiet` for 10 s: 400 queries/s, no scans, no stalling site | worst p99 417 ms, p50 144 ms, 41 reads and 37 ms of worker CPU for each query |

## What it shows

- The p99 is the stall. Each query reads the stalling site about once, and 2% of its reads take 8 s.
- The scans are bound by CPU. A wave of 200 covers the genome about 7 times, and one pass costs about
  310 core-seconds (25 s for chr1, which is 8% of it). Only shared scans can fit a wave into 30 s.
- The queueing model's 192 s for one FIFO queue did not appear: no site had more than 174 of its 300
  permits in use, so interactive reads did not queue behind scans at the sites.
