# 2,000 interactive queries a second

## Problem

The target is a p99 of 1 s at 2,000 queries/s, of which 600 are uniform and miss the cache. Version 0.1.0 gave 6 s or busy responses, and
we had blamed the links of the largest sites. That was half of the cause.

All runs are `--scenario interactive` on `peak`, from empty caches, on 32 cores. Most are 6 or 8 s long, so they measure the cold start. They are
single runs unless two figures are given, and builds ran at a lower priority beside them.

## Finding the limits

Totals and profiles had not separated the two limits. A temporary trace of every interactive read did: its wait and transfer, its wait for a
decoding thread, its decoding, and the time until its task ran again.

| Limit | Evidence | Roofline at 2,000 queries/s |
| --- | --- | --- |
| CPU | A decoded read waited up to 500 ms for a network thread, at every site. | Decoding 13 cores, the workers' network threads 7, sites 4, coordinators 4, driver 0.6: 29 of 32. |
| The link of the largest site | Its reads took 1.3 s at the median, and the others 0.15 s. | A uniform query needs about 160 kB there and reads 178. That is 107 of 125 MB/s, before hedges. |

So 18 MB/s are spare, and loading the hot genes takes 60 to 170 MB of that link. The p99 is the backlog of the first seconds.

**A wrong measurement cost ten minutes.** A build with `lto = "off"`, chosen for its speed, did not inline the SIMD intrinsics of `memchr`
and of our kernels. Its profile blamed the search for line ends for 14% of decoding.

## Steps

| Step | Worst p99 ms | MB at the largest site in 6 s |
| --- | --- | ---: |
| 0.1.0 | over 1% busy | |
| A miss counts while its read is pending; interactive results are sent together | 3,305; 2,174 | |
| + hot zones (`worker-cache.md`) | 2,232; 2,083 | |
| + parts of 160 KiB at a congested site | 2,117; 2,183 | |
| + four reads in a user's turn, and a faster inflater (`inflate-batches.md`) | 2,007; 2,260; 1,988 | 792 |
| + a query joins a window's load in flight; 8 network threads a worker instead of 4 | 1,504 | 781 |
| + a window is admitted from the last 16 misses instead of 32 | 1,226 | 771 |
| + a short read fetches only its rest, ahead of the queue | 1,206; 1,282; 1,080 | 766 |
| The same for 30 s | 983; 1,024 | |
| + early hedges stay off for 3 s after a congestion, 30 s | 885; 1,044 | |

Each step was timed on top of the earlier ones. Two were also switched off alone: parts, at the sixth row (1,826 against 1,504 ms), and results in one message, at the
second (coordinators used 36 against 37 CPU seconds in a saturated run, which shows no gain; their share of a profile was 4.4 cores at 1,300 queries/s without it and 3.1 at 1,700 with it).
A planned series of each switch alone on the final code was lost, because the host began to withhold CPU time.

- **Results in one message.** A call has about ten tasks, and each result was its own TLS record and wake-up. A worker now holds results until the call is
  complete or 100 ms old. Failures, and calls whose results decide the next tasks, are not held.
- **Parts.** A full link is shared equally among connections, so a region of 600 kB took four times as long as a variant. Equal parts make the link
  first in, first out. Alone they gained nothing, because the queue for permits served one part of each user in a rotation, which is equal sharing again.
- **Short reads.** 2.5% of that site's reads ended before their last record, and were repeated whole at the back of the queue. That doubled their latency,
  which is where the p99 lay.
- **Hedges.** When the queue had drained, hedges resumed, added 10% to a link at 86%, and built it up again: the p99 of a second rose above 400 ms in
  5 and 7 of 9 seconds. With the 3 s rule it does in 1 and 0 of the same seconds.

## 120 s, and windows that cost no read

Three runs of 120 s gave 773, 1,053 and 1,000 ms. The link stayed at 113 MB/s throughout, so every burst left a queue. A region's read passes through 0.7 whole windows
of that site on average, and caching them costs no byte, so a congested site now keeps them (`worker.keeps_inner_windows`). By calculation that covers 1% of the site each second.

Two runs of 120 s then read 137 and 140 GB in total against 154, but 1% of their queries were refused, and we suspected the change. The host was withholding 10 to 25 CPU
seconds in each run of 10 s. Alternated runs of the earlier binary, the new one, and the new one with the switch off all failed alike, in two rounds. So the change did not cause the failure, and its
gain in latency was not measured alone. With it and the changes in `scan-order.md`, three runs gave 583 to 683 ms.

## Rejected

| Option | Why |
| --- | --- |
| A shorter history of misses (4), to save uniform traffic its false admissions | 3,542 ms and 848 MB. Hot windows warmed later, which costs more. |
| A cache six times as large | 2,886 against 2,716 ms. Capacity is not the limit. |
| No task hedging | 3,611 against 3,542 ms. |
| Cache every window of a multi-field site at its first miss | Not built. The rows are 50 times smaller than their source, but a whole window is 226 kB against 95, so the first seconds would need 170 MB/s. |
| Read to the mean estimate of the end, and fetch the rest in a second step | Not built. By calculation it saves 4.5% of the bytes and adds a round trip to half of the reads. |
| A limit on interactive bytes in flight | Not built. A fixed one would slow a 10 Gbit/s site, and an adaptive one converges after the backlog has formed. |

## What is left

The link is still 86% full, so a burst of regions on chrX, whose windows are larger, shows as a second with a p99 of 400 to 800 ms. Of the 178 kB, about 57
precede the target in its index window, and only a finer index or a summary removes them.
