# The workers' cost of a query

## Problem

8,000 queries/s on `full` need about 1.2 ms of worker CPU for each query. At `a78ae17` the workers took 2.2 ms at 4,000 queries/s.
A profile at 2,000 queries/s on `full --scale 0.25`, on a shared machine, divided 3.2 ms as follows. The last column is the same seed at `eebb5bf`.

| µs for each query | `a78ae17` | `eebb5bf` |
| --- | ---: | ---: |
| Evaluating pages | 736 | 459 |
| Parking and waking threads | 446 | 267 |
| Reads, with their system calls | 499 | 285 |
| Other work of tasks, with planning and caching pages | 537 | 585, of which 103 sum rows |
| Resident keys | 126 | 118 |
| Calls, with their encoding | 169 | 102 |
| Leases, pings and idle connections | 125 | 91 |
| The allocator, page faults, the scheduler, and in the second column the large reads | 608 | 539 |

We expected the HTTP client, copies and checksums to dominate a read. Checksums were 0.4% of the profile and all copies 3%, while sending
and receiving in the kernel were 8%. So hyper stayed. Nothing but the evaluation was above 15%.

## Limits

| | Floor | Measured |
| --- | --- | --- |
| A read at the worker | 0.07 ms | 0.08 ms in the profile above at `a78ae17`, without the wakeups and allocations that it causes |
| Reads at the stalling site, for 8,000 queries/s | at most 0.15 a query | 0.11 (4.4 over 40 sites) |
| Listing a row | 40 ns in a microbenchmark | 10% of the workers' CPU; still the largest function |
| Service CPU for each query | 1.1 ms | 2.6 to 3.0 ms |
| 10,000 variants | 0.7 s | See `docs/performance/capacity.md`; 5.6 reads for each variant |

## Changes

Each pair ran on one 8-core machine with the whole cluster, in alternating order from machine to machine, on `full --scale 0.25`.
The machines' speeds vary, also within minutes. Figures are the workers' CPU seconds unless stated.

| Change | Load | Before | After |
| --- | --- | --- | --- |
| A call that wakes itself is polled again in place, small reads run in their caller's task, and the two edges of a count are one read. We did not separate the three. | `interactive`, 800/s for 20 s; up to 12% busy before and 7% after | 58.7; 68.6; 51.9; 63.9 | 52.5; 57.6; 44.4; 55.0 |
| Shared task specs, numbers in place of sets, and a faster skip over keys | The same | 52.5; 57.6; 44.4; 55.0 | 51.8; 60.1; 41.7; 57.0, so no gain. They are for [lists](worker-merge.md). |
| Slice totals, counts that decode sets straight into one bitmap, and idle connections that are polled only when woken | `hot`, 1,100/s for 20 s, warm | 21.8; 18.1; 20.7 | 17.5; 14.2; 16.3 |
| Bulk reads in their own tasks again, and a smaller gap between their pages | Seconds for 10,000 variants | 12.5; 7.9; 6.0 | 3.7; 3.9; 4.8 |
| No dosage vectors in place of fewer bytes of pages | GB read at 2,000/s, one pair on the shared machine | 8.29 | 8.10 |
| All changes from `a78ae17` to `3af777a`, also those of the coordinator | `interactive`, 500/s for 40 s | 86.8; 69.1; 73.3 | 71.2; 67.3; 53.2 |
| | Thousands of reads in those runs | 127; 129; 127 | 113; 117; 114 |
| | GB read | 5.9; 6.0; 5.3 | 6.3; 6.4; 5.8 |
| | Seconds for 10,000 variants | 9.3; 4.3; 4.8 | 4.6; 3.4; 2.4 |

The builds of the third and the fourth row also differ by twenty minutes of other commits.

**Self-wakes.** A channel, a `FuturesUnordered` of one future and a hyper connection each wake the task that is polling them. Tokio treats
that as a yield and wakes another thread, which is expensive in a virtual machine. `repoll_when_woken` absorbs up to eight such wakes.

**Slice totals.** A count below about 20 kb needs carrier sets, and a hot one took 17 ms over 40 sites from cached pages. A union for each page
would not help, because a Calls page spans 11 kb and such a region rarely contains one. So a page that is used again is divided into slices
of the size of one bitmap, and the first count that selects all of a slice keeps its totals. That at most doubles the memory of such a page.

## What failed

- **Inline reads for every class made lists twice as slow:** 6.0 to 12.7 s became 11.5 to 16.1 s, and the p99 of other queries rose from 0.5-1.4 s
  to over 2.2 s. One task then owned thousands of sockets. After 128 operations Tokio's budget makes each of them return `Pending`, and
  `FuturesUnordered` still polls all others, so the cost is quadratic. The interactive benchmark did not show it. Only interactive reads are
  inline now, and a call stops polling its tasks when the budget is used.
- **A gap of 64 KiB between any two pages** read 2.3 times the bytes of a list to save 7% of its reads. It now applies only to a request of at most that size.
- **Counting a row's classes without branches,** in five packed fields, raised the listing of rows from 10% to 15% of the workers' CPU. Some
  frequent calls did not fit the fields and took the general path. Reverted.
- **Skipping keys a word at a time** left `find_keys` at 5% of a list. It probably waits for memory, not for decoding.
- **Four network threads instead of eight** for each worker gave 118 against 123 s at 4,000 queries/s, with more busy responses. Runs with huge pages were
  spoiled by other load. Neither was adopted.
- **The test site was not changed.** Nearly half of its CPU is in system calls, with two wakeups and one send for each read. Computing pages is 6%.

## 200 sites

Runs at `0791c62` were slower than earlier ones on other machines. So two deployments of 22 machines each ran `peak` for 58 s on a new cluster
for every variant, with one seed for each deployment. Worst class p99 in ms:

| Variant | First deployment | Second deployment |
| --- | --- | --- |
| `a78ae17` | 2,396 | 5,076 |
| `3af777a` | 1,988, while a coordinator lost 30% of its CPU time to other tenants | 1,824 |
| `3af777a` without summed rows | 1,549 | Partial answers for 18 s, while a site host lost 20 to 43% |
| `3af777a` without scans | | 1,247 |

So there is no regression, and no evidence that summing rows helps. Every run is slow in its first 3 s, also without scans, and also with
16 TLS handshakes at a time instead of 2 (2.8 s in the first second of a short run). In one run the machines that we sampled were at most 60% busy then.
The cause is still unknown. The first loads of hot blocks, each from 200 sites, are the next suspect.

## `peak` against version 0.1

- **Startup** (5.7 to 19.3 s): registration now reads every file without a summary whole. By calculation, the largest site's 1.5 GB take 12 s on its link.
  `trust_index` waives that scan.
- **CPU:** building blocks from records is 7.5% of the workers' profile at `--scale 0.25`. Version 0.1 counted a region from its records directly.
  We removed only some allocations for records with several ALTs, and did not measure that alone.
- **Reads:** 4% more at `--scale 0.25`, where half as much cache again gave 7% fewer. At `--scale 0.1` on 8 cores, with 60 queries/s for 65 s:

| | Thousands of reads | Workers' CPU s | p50 of count scans, s | Worst class p99, s |
| --- | --- | --- | --- | --- |
| `8b0b9a7` | 97; 95; 102 | 133; 144; 157 | 2.5; 3.3; 2.7 | 0.8; 0.5; 2.2 |
| `3af777a` | 106; 104; 111 | 151; 172; 161 | 2.7; 3.7; 3.1 | 2.3; 2.9; 1.5 |
| The same without hot blocks | 102; 103; 110 | 135; 154; 164 | 2.3; 3.2; 3.0 | 1.4; 1.7; 3.3 |
| That with a quarter more cache, on other machines | 104; 98; 109 | 176; 144; 175 | 3.8; 2.3; 3.4 | 2.9; 1.4; 3.4 |

Hot blocks explain about a quarter of the additional reads, and the cache's size some more. The rest is unexplained, and nothing here removed it.
The first wave of scans overloads these small machines, and version 0.2's p99 suffers more from that.

## Open

- After one of four workers is killed at 4,000 queries/s, the p99 rises to 1 to 2 s within 20 s, and had not recovered after 38 s. The others' key
  partitions hold 8.2 of the 10 GB, so lookups read pages, and the run averaged 5.8 reads for each query. The stalling site is the probable limit.
- `hospitals` at 5,000 queries/s has a p99 of 170 to 240 ms for five seconds, and then mostly about 2 s, on 22 of 32 cores. One site then holds up to 248 reads
  and no other more than 75, so there too the stalling site is the probable limit.
