# The worker's cache

70% of queries hit ten genes, with different bounds each time. The other 30% are uniform, and 200 scans read everything
every 30 s. All caches together get 1% of the source, which for `peak` is 153 MiB, indexes included.

The runs below are single runs of `fedvar bench` on a machine that other work kept at a load of 30 to 200 on 32 cores.
Reads and bytes are therefore the figures to trust; CPU times vary by about 30%, and latencies are not quoted.

## What is cached

| Option | Verdict |
| --- | --- |
| Fetched bytes | Not built. A hit would still inflate about 30 times its size, and CPU is the scarcer resource. |
| Answers, keyed by the query | Not built. Bounds differ each time. |
| Decoded shards of 1 to 2 MB | Too coarse for a miss: a point query would fetch 20 times its own bytes. Kept for scans only. |
| **Decoded windows**, 1/8 of a shard and at most 65,536 bases | Chosen. |

## When a window is admitted

Decoding a whole window with every genotype costs several times a point query, so uniform traffic must not do it.

- **A rate in time** (three misses within 10 s) was the first plan. On paper it admits 5% of uniform misses at 400
  queries/s and nearly all at 2,000, which is when CPU is short. It was not built.
- **A distance in misses** does not depend on load: a window is loaded if one of its dataset's last 32 misses was in it.

| Uniform traffic alone, `peak` data | Reads | MB |
| --- | ---: | ---: |
| 1,156 queries, no windows | 51,099 | 2,846 |
| the same, last 32 misses | 52,368 | 3,026 |
| 696 queries without hedging, last 32 misses | 28,647 | 1,489 |
| the same, last 256 misses | 29,166 | 1,649 |

So admission costs uniform traffic 6% more bytes, and 256 would cost another 11%.

**A failure:** the first version recorded a miss when the read started. Under overload the coordinator's retries of one task
looked like repeated misses: 13,730 windows were loaded for purely uniform traffic, which deepened the overload. A miss is
now recorded when its read has succeeded. The overload was not reproduced to measure that fix alone.

## Gains

| Change | Load | Without | With |
| --- | --- | --- | --- |
| Windows | 849 queries, 70% hot, from empty caches | 37,708 reads, 1,824 MB, 35 CPU-s | 15,556 reads, 897 MB, 19 CPU-s |
| Sharing equal reads in flight | 849 hot queries in 6 s, `cache_ttl_s` 0 | 38,469 reads, 1,756 MB | 34,600 reads, 1,644 MB |

At 200 queries/s for 20 s from empty caches, the mix caused 60,508 reads and its uniform part alone (60 queries/s) 52,368.
The worst site's ratio was **1.20**, against a limit of 1.5.

## Indexes were the real occupant

The first guess was that hot windows would fill the cache. Indexes did. A parsed index took about 56 bytes for each
16,384 bases, and each of a site's three readers holds it: 2,917 of the 3,687 copies took 109 MB, so all of them would take
138 MB of 160. Under load they were evicted and fetched again (5,504 loads).

| Option | Verdict |
| --- | --- |
| Send each site's tasks to one reader | One copy, but only a third of the site's permits. It remains as `query.placement=site`. |
| Split an index by contig | A miss still fetches and parses the whole file. |
| **Store offsets as ranks among the distinct offsets, and bit-pack every array** | Chosen. Queries stay binary searches. |

Packed, the 2,013 copies of the quarter-scale federation take 10.6 MB, where the same density unpacked would take about 35.

## Partitions

One S3-FIFO table resists a single pass, but a scan touches an index once for each shard and so promotes it. Scans therefore
write to a partition of their own (1/8). A third partition takes whatever is unused (`shared-scans.md`).

## Expiry

An entry has no timestamp. Each file has one, the start of the last request that confirmed its version, and a hit checks
those of its files. Any read of a file thus renews everything cached from it, and one one-byte request renews a whole file's
windows. It is sent in the background in the last quarter of the TTL.

## Prefetch

Without prefetch, the first query of each file waits for two reads in a row, and with 1,229 files that is most queries of
the first seconds. Its gain in latency was not measured alone.

## Memory outside the cache

Registering `full` took a worker to 13 GB. Each call inspected 32 files at a time, there were hundreds of calls, and each
file held a parsed header of 75,000 names. Inspections now share one budget of 384 MiB.

## Warming a hot gene faster

The rule above had three weaknesses, each of which grows with the latency of a site. They were found in `query-cost.md`, which has the figures.

1. **A miss counted only after its read.** Every query of the first round trip therefore read the gene itself: 800 reads at a site that takes 2 s. A pending miss now counts for
   other users. A retry has the same user, so the earlier failure cannot return.
2. **A load was joined only while its window still counted as missed.** The history lasts 0.16 s at 2,000 queries/s and a load took 1 s, so later queries read past it.
3. **A gene of 2 Mb has 70 windows**, and each needed two misses within the history: about 7 misses a window by calculation. A window is now also admitted if 6 of the
   last 128 misses or loads were within 8 windows. Uniform traffic has a mean of 0.7 to 1.4 there.

With those, the history for a single window fell from 32 to 16 misses. Admitting the neighbours of every cached window was rejected on paper: false admissions would
seed more of themselves.

The first weakness was most of the regression at the slow site. At 2 s a read, 270 permits supply 135 reads a second, and uniform traffic alone needs 120. The hot queries of the
first seconds queued ahead of the loads that would have answered them. 25 s of `slow-site` went from 80% complete, 8% partial and 12% busy to 94% complete and 6% partial.
