# From the baseline to the peak target

All runs used the full `peak` federation on 32 cores that ran nothing else. No answer was wrong in any of them.

## How the bottleneck moved

| Commit | Run | Worst p99 | Slowest scan | What limited it |
| --- | --- | ---: | ---: | --- |
| `8d1467b` | 120 s | 8,056 ms | over 220 s | The stalling site, and scans that each decoded their own copy. |
| `07f646f` | 45 s | 787 ms | 29.8 s | The first second (p99 1,004 ms, then 335, then about 185). 47 GB were read for 16 GB. |
| `c29d3c7` | 29 s | 676 ms | 24.2 s | Still the first second. The largest site sent 2.9 GB, which is 23 s of its link. |
| `17a89ac` | 120 s | 204 ms | 22.1 s | The sites' latency; the queueing model gives 175 ms. |

The first second matters even in 120 s: all of its 400 queries read a site, which is 2.5% of that class. A p99 for each second
showed this at once, and the totals had hidden it.

## Each change alone

Commit `2afeadd`, `--duration-s 15 --seed 8`, one run each. The host withheld CPU time unevenly: for the same work the sites
used between 24 and 39 CPU seconds, and the p99 followed. **The default row is one of the disturbed runs**, so a p99 can be
compared only with a row of about the same site CPU time. Reads, bytes and unfinished scans are not affected in that way.

| `--tuning` | Site CPU s | p99 ms | p50 ms | Slowest scan s | Reads | GB |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| default | 37 | 1,672 | 222 | 24.9 | 94,000 | 22.3 |
| `storage.hedging=fixed` | 39 | 1,072 | 163 | 23.1 | 99,000 | 22.6 |
| `storage.priority=false` | 36 | 1,243 | 184 | 23.4 | 96,000 | 22.4 |
| `storage.bulk_window=false` | 35 | 1,421 | 157 | 22.3 | 95,000 | 22.4 |
| `worker.reserves_decode_threads=false` | 36 | 2,154 | 183 | 22.9 | 92,000 | 22.1 |
| `worker.caches_windows=false` | 53 | 1,849 | 721 | 26.7 | 178,000 | 27.3 |
| `worker.shares_scans=false` | 55 | 722 | 154 | none within 35 s | 127,000 | 40.6 |
| `storage.hedging=off` | 25 | 446 | 25 | 21.0 | 86,000 | 21.5 |
| `query.placement=site` | 24 | 471 | 25 | 22.2 | 95,000 | 22.1 |
| `worker.scan_niceness=20` | 26 | 190 | 12 | 23.5 | 95,000 | 22.2 |

- Shared scans decide whether scans end at all, and the window cache halves the reads.
- Without reserved decoding threads the p99 stayed over 1.1 s for ten seconds; with them it was under 0.8 s after three.
- With read hedging off, the p99 was not the 8 s that we expected; the coordinator's hedging of tasks was still on. The p99 of
  a second was 271-446 ms instead of about 170 ms, for 9% fewer reads.
- These runs show no gain from `priority`, `bulk_window` or adaptive hedging. For the first two that was the noise, as `ablation.md` shows.
- `scan_niceness=20` was repeated on `17a89ac` in three alternating pairs: 196, 237 and 220 ms against 293, 296 and 498 ms, and
  scans 0.6-1.3 s longer. It stays off, because it starves scans and registration on a host that other programs keep busy.
- Transparent huge pages on `c29d3c7`, one pair: 462 ms with and 676 ms without, at equal CPU time. That is within the noise.

## 2,000 interactive queries a second: first missed

We first blamed CPU: 36 ms for each uncached query was 24 cores. CPU time then fell and the p99 stayed at 8.7 s. The sites'
counters showed the cause: the largest site had to send 150 MB/s through a link of 125 MB/s, and it sent 250 kB for each uncached
query where we estimate that its index allows 175 kB. Placement by site made it worse (30.0 GB against 27.2 GB, and 872
partial answers against 19), and `worker.recent_miss_count=64` changed nothing. `17a89ac` gives 6.1 s, and the p99 of a
second falls from 5.5 to 1.7 s within the 12 s run, so a longer run might do better; we did not make one.

## 10,000 hot queries a second

Spreading a hot run over three readers stored it three times in caches of 40 MB: 24% were busy and 4.4 GB were read, against 6%
and 2.0 GB without spreading. With spreading only for runs that unbalance a reader, and other savings, none is busy and
1.3 GB are read.

## Three full runs

At `4dca22c` the worst p99 is 188 to 192 ms, against 175 ms in the queueing model. `query-cost.md`, `worker-cache.md` and `decode-priorities.md` have the changes.

The first runs of `no-cache` for 120 s found a miss that runs of 15 and 20 s had hidden: scans took up to 125 s, against 25 to 28 s for one wave and a target of 60 s. All
400 queries/s then read the largest site, which is 71 of its 125 MB/s, and one pass over its 1.57 GB needs 29 s of the rest. So a wave ends only if its scans share every read.
We guessed that overlapping waves share less, above all the `records` scans, which request their tasks a few at a time. That was wrong: `scan-order.md` has the cause and the fix.
