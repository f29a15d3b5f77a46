# The order of scans' work

All runs used the `peak` federation on 32 cores. The largest site has 1.57 GB behind a link of 125 MB/s.

## Scans that never ended without a cache

With `cache_ttl_s` 0, the slowest scan took 121 to 125 s in a run of 120 s, against a target of 60 s.

**A wrong guess.** We expected that overlapping waves share fewer reads. The site's counter said otherwise: two waves read 2.05 times its
size. But interactive reads leave scans about 45 MB/s there, so one pass takes 35 s, and waves arrive every 30 s. Users had equal shares, so each new wave
took its share from the longest scans of the earlier waves. They ended only when the waves stopped.

A model of one site (1,200 shards, the benchmark's waves, shared jobs, and the task windows of `records` scans) reproduced that in seconds. Cells are the
slowest scan of three seeds, in seconds.

| Which waiter starts the next job | A pass of 30 s | 35 s | 42 s |
| --- | --- | --- | --- |
| Users in rotation | 45-51 | 69-75 | 102-103 |
| **The oldest query in every second turn** | 30-32 | 41-43 | 52-56 |
| The oldest in three turns of four | 31-32 | 38-41 | 48-51 |
| Always the oldest | 34-35 | 40-42 | 47-51 |
| A cursor that circles over the genome, in every second turn | 30-38 | 50-52 | 59-61 |
| Always the cursor | 30 | 35-36 | 42-43 |
| Every second turn: a `records` scan without a first batch, or else the oldest | 30-31 | 38-40 | 49-50 |

The cursor, our first idea, is best only if it has every turn. A small scan then waits for a whole pass, which is hours at a site of
wide files. With every second turn, no user loses more than half of an equal share. The last row gains 10% for a further rule, and was not built.
Query IDs ascend with time and were already in each call, so the protocol is unchanged.

| `no-cache`, 120 s, one seed | Slowest scan, s | Median scan, s | Worst p99, ms |
| --- | ---: | ---: | ---: |
| Before (three other seeds) | 121-125 | | 228-242 |
| **`worker.oldest_query_turn_count=1`** | 48.7 | 30.6 | 238 |
| `worker.oldest_query_turn_count=3` | 46.9 | 30.7 | 221 |

Both new rows include the next change.

## The index window before each shard

htslib 1.24 indexes an SVLEN span one base short, so every read started one base early. Shards and cached windows start exactly on an index
window, so each of them also read the whole window before it. That is 6% of a shard at the largest site, a third of a cached window
there, and up to half of a shard of a wide file.

| Option | Verdict |
| --- | --- |
| Drop the base for files that show no SVLEN | Rejected: one unsampled record would then be missed, which works today. |
| Answer it from the previous window's cache entry | Rejected: a selection has no upper bound on the position, so the cached and the direct path would differ. |
| **Only a region that starts on a window's first base needs it, and reads that base directly** | Chosen. It costs one small read for about one region in 30,000, and for every tile of a client that aligns its regions to powers of two. |

**The first version gave wrong answers**, which the independent review found by reading. It removed the base from every read and added it to direct reads of regions. But a scan's first, partial
shard can start on an index window that is no cached window, and a variant's `overlapping_variant_count` needs earlier records too. Our test had covered only the case that we had designed for.
The rule is now the reverse: every read has the base unless it starts on a cached window's first base, and a variant on that base is read directly. The new test failed in both ways before the fix.

**A second review found a third case**, on a real cluster. A record whose END is one base inside its REF can trim to a variant on a window's first base, and no shard then has it. The check of hidden spans
should have made the site incomplete, but it allowed one base whenever any record of the range had an SVLEN, and it tested only the longest span. We added a second confirming read, for the
variant that starts past its indexed span across the coarsest boundary. **A third review broke that too**: another record at the same POS passed the test, and a harmless record masked a harmful one.

| Option | Verdict |
| --- | --- |
| Read the earlier window again for every sampled file | Rejected: that is every large file without a summary, for a malformed record that only matters on one base in 16,384. |
| A confirming read for each such record | Not built. It needs a list in every range's statistics, and a way to identify a record. |
| **No confirming read: the site is incomplete** | Chosen. It cannot be masked. A file with such a record now needs `full_scan` even if htslib 1.22 or later indexed it correctly. |

| One alternated pair each | Before | After |
| --- | --- | --- |
| `interactive` (2,000 queries/s) for 15 s from empty caches: worst p99; MB at the largest site | 1,321 ms; 1,741 | 826 ms; 1,664 |
| `peak` for 29 s: slowest scan; MB at the largest site | 22.1 s; 2,425 | 21.8 s; 2,310 |

So 4% fewer bytes cut the p99 of a cold start by a third, because the link has little to spare for loading hot genes. The second row's "after" also has the oldest query's turns.

## The largest site ended alone

The second row above was a surprise: 5% fewer bytes, and no sooner. The MB that each site sent in each second showed two phases.

| Seconds of a wave | 1 | 3 | 5 | 7 | 9 | 11 | 13 | 15 | 17 | 19 | 21 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Busy cores, before | 32 | 31 | 31 | 31 | 32 | 30 | 20 | 16 | 17 | 14 | 13 |
| Largest site, before | 74 | 26 | 60 | 83 | 101 | 122 | 123 | 125 | 120 | 123 | 124 |
| Largest site, after | 87 | 120 | 116 | 122 | 125 | 123 | 124 | 125 | 92 | 15 | |

While decoding was the limit, all sites had equal memory for jobs and so advanced equally. Then the largest were limited by their links, and half of the cores
were idle. The two phases overlap if the sites with the most work are decoded first.

| Option | Verdict |
| --- | --- |
| Memory for jobs in proportion to a site's queue | Not built. One huge or hung site would leave every other site one job, even with idle cores. |
| **Every second decoding turn goes to the site with the longest queue** | Chosen. It never leaves a core idle, and other sites keep half of the turns. |

| `peak`, one wave, one seed | Slowest scan, s | Median scan, s | Worker MiB |
| --- | ---: | ---: | ---: |
| Before | 22.1 | 19.4 | 613 |
| **`worker.backlog_turn_count=1`** | 16.7 | 14.2 | 628 |
| `worker.backlog_turn_count=4` | 17.2 | 14.8 | 627 |
| The same with 192 MiB for jobs instead of 96 | 17.2 | 14.8 | 850 |

The site sent 2,050 MB in that run, interactive reads included, which takes its link 16.4 s. That is the limit.

## Together

Commit `c62d12f`, 120 s, three new seeds on an idle machine. It also has the vector inflater (`inflate-batches.md`). "Before" is `4dca22c`, on other seeds.

| Scenario | Before | After |
| --- | --- | --- |
| `peak`: slowest scan, s | 21.2; 21.5; 22.3 | 17.5; 17.1; 16.9 |
| `peak`: worst p99, ms | 188; 192; 190 | 191; 192; 193 |
| `no-cache`: slowest scan, s | 121; 124; 125 | 40.9; 34.9; 39.7 |
| `interactive`: worst p99, ms | 773; 1,053; 1,000 | 683; 583; 605 |
