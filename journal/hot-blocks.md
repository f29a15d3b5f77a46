# Hot blocks, and the capacity of `full`

## Problem

At `8b0b9a7` a query on `full` took 10.5 ms of service CPU and 22 reads, and 32 cores carried between 1,000 and 1,500 queries/s.
70% of the queries hit ten genes, and each of those still ran 40 tasks. A hot `records` query evaluated, sent and merged about
85,000 rows of datasets to get 6,000 merged ones.

## Options

| Option | Verdict |
| --- | --- |
| Pages cached at the workers, and evaluated for each query | What existed. `--hot-cache-mib 0` selects it, and it is measured below. |
| Rows merged at each worker, over its own sites | Not built. A hot query would still call every worker, the coordinator would still merge one list for each, and the set of a worker's sites changes with each reassignment. |
| The coordinator holds each dataset's pages and runs the evaluator | Not built. Evaluation costs 40 ns a row, so a `records` query would keep 3 ms of it and the whole merge. |
| **The coordinator holds rows that are merged across sites** | Chosen. It is loaded by ordinary `records` tasks, so workers need no new method, and it works for files without summaries. |

The block holds no people. It declines whatever counts cannot decide, for one dataset at a time, and that dataset gets its usual tasks.
Distinct carriers of a region are the large case. They are known if the region contains a *saturated* interval, in which everybody
carries something. For shorter regions we looked at two exact structures and built neither. A table of the distinct carriers for each
pair of rows would take about 8 GB for the ten genes. A list of each person's gaps between carried variants is small only for gaps
above 10 kb, which are nearly saturated anyway.

A part is tied to the very catalog entries (`Arc::ptr_eq`) of its dataset and its site. Any registration, withdrawal, pause or change of
`cache_ttl_s` therefore makes it unusable without a rule for each. The first differential test found one bug: a dataset that the
workers answered, while the rows came from the block, had a `variant_count` of 0.

## What the profiles showed

All on idle 8-core virtual machines, each running a whole cluster.

| Finding | Change | Its own gain |
| --- | --- | --- |
| 23% of the workers' CPU was page faults: the cache filled gigabytes with pages that nobody read again. | In a large cache, a page stays in a partition of 64 MiB until its second use. | Not measured alone. |
| Building blocks was about 12% of a coordinator's CPU while it warmed up. | Entries are sorted by position before their alleles are compared, and uniform baselines are summed once. | Not measured alone. |
| Raft's threads took 30 to 38% of a coordinator. Nearly every query had its own barrier round. | Concurrent callers share a round of 5 ms, and a batch of results may wait 10 ms instead of 4. A lone caller never waits. | Not measured alone. The median of a hot query rises from 6 ms at 400 queries/s to 20 ms at 8,000. |
| A row batch was decoded twice, once only to validate it: 2 to 3% of a coordinator. | A damaged batch now panics in the merge. | That share. |
| Counts were decoded through an array with a variable index. | Loops of constant length. | Decoding 18.7 to 13.0 ns a row; listing 42.6 to 39.6. |
| Saturation was known only for whole pages of 11 kb. | `resident-keys.md` and `evaluator.md` have the exact intervals. | |

## Each mechanism alone

`interactive --rate 400` for 40 s on `full --scale 0.25` at `be22933`, with four seeds on two idle 8-core machines. Each cell is the
range of the four runs, for about 16,000 queries. Hot blocks were turned off with `--tuning query.hot_block_query_count=1000000000`, and
keys with `--tuning worker.keeps_resident_keys=false`.

| | Reads | Workers' CPU s | Coordinators' CPU s | Worst class p99 ms |
| --- | --- | --- | --- | --- |
| Neither | 262-284k | 98-113 | 84-92 | 481-3,150 |
| Hot blocks | 262-281k | 80-95 | 90-100 | 398-2,211 |
| Keys | 101-122k | 72-86 | 95-105 | 216-329 |
| Both | 100-119k | 59-74 | 94-114 | 197-369 |

Keys remove 58% of the reads. At this low rate hot blocks gain little: they save the workers 9 to 19 s, and cost the coordinators
up to 13 s, because each one loads blocks that it then uses only a few hundred times. Their gain at thousands of queries a second was not
measured alone. On `hot` at 1,000 queries/s for 25 s (`f0b6766`, 32 nearly idle cores, one pair), they cut the workers from 91 to 34 s,
the coordinators from 138 to 124 s, and the median from 19 to 12 ms; the worst p99 was 376 ms without and 387 with.
The coordinators take 6 ms for each query at 400 queries/s and 1.8 ms at 4,000 queries/s, so most of their cost is for each commit.

## At the coordinators or at the workers

`0791c62`, `hot --rate 600` for 30 s on `full --scale 0.25` with one coordinator, alternated on three seeds on an idle 8-core machine. With
`--hot-cache-mib 0`, the workers hold the hot pages, and each sums the rows of its sites before it replies. They do that
for each query: a cache of merged blocks at the workers was not built.

| Hot data at the | Coordinator's CPU ms | Workers' CPU ms | Median ms | Variant p99 ms | Worst class p99 ms |
| --- | --- | --- | --- | --- | --- |
| Coordinator | 1.74, 1.80, 1.95 | 1.43, 1.46, 1.38 | 10, 10, 11 | 35, 25, 32 | 188, 179, 217 |
| Workers | 1.95, 2.14, 2.00 | 3.50, 3.81, 3.57 | 13, 16, 14 | 52, 83, 54 | 185, 208, 184 |

The coordinator's blocks save 42% of the service's CPU, and they spare even the coordinator more than they
cost it. A merged cache at the workers would keep the calls, so it could not beat them there. `coordinator-cost.md` continues the section below.

## The result against the limits

`2968dc0` on 32 idle cores, 4,000 queries/s for 15 s, with the first seconds from empty caches.

| | Measured | Limit | `8b0b9a7` |
| --- | --- | --- | --- |
| CPU of coordinators and workers for each query | 4.7 ms (1.8 + 2.9) | about 1.1 ms | 10.5 ms |
| CPU of the test sites and the driver | 1.0 ms | | |
| Reads for each query | 6.7 | about 5 | 22 |
| p99 once warm | 165 ms | about 175 ms for the worst class | |

CPU is the limit, near 6,000 queries/s; the stalling site's permits would allow about 10,900. What remains:

- **The first seconds.** From empty caches, the p99 is above 1 s for 1 to 6 s. Every coordinator builds the same 90 blocks, and every
  connection is new. The workers also fetch the calls of the hot genes for unsaturated counts, and they share only reads of exactly
  equal ranges: `hot` read 11 GB in 15 s. We did not separate these causes.
- **At 200 sites** the delay is in the first 1 to 3 s, also on a cluster that has run before. The second wave of scans raised one second to 561 ms in one of the two runs that we examined.
  So it belongs to the new hot genes or to the driver's new connections more than to the scans. That is as far as we got.
- **No long run at a high rate succeeded.** Two runs at 4,000 queries/s shared their machine with the test suite, and 42% and 20% of their
  queries were busy. Lack of CPU is the likely cause, but 12 to 18% of the machine was idle in the second, so another limit is possible.
  A third began on a nearly idle machine, recovered after 14 s, and became overloaded again after 72 s. Other load was not recorded.
- **A read** costs a worker about 0.2 ms with its task, against a floor of 0.07.
- **Unsaturated counts** decode up to about 500 kB of sets for each site, also when they are hot.
- **Merging at the workers** was not built. A query already makes one call for each worker, and on one machine a merge there would
  only move CPU.

## Wrong guesses and failures

- **Rows were not the main cost.** We planned to send pages unevaluated. A microbenchmark gave 65 ns a row for evaluation and 19 for
  decoding, which is under 0.3 ms for the average query. Wakeups, page faults and unsaturated counts were each larger.
- **Loads starved under overload.** They were one user among 2,000 in the workers' queues, and gave up after 3 s. On a starved machine,
  blocks then lacked sites, and hot queries stayed expensive. Each load now has its own turn and 10 s, and a region waits for a running
  load instead of repeating it.
- **Balancing defeated the keys.** At a congested site, uncached tasks moved to the least loaded reader, which does not have their
  keys. We found this by reading, and lookups now stay.
- **The keys missed their budget by 6%.** They take 10.0 GB at full size (2.5 GB measured at a quarter) and had 9.4. A query needs all 40
  sites, so nearly every uniform variant read some site: the median of an absent one was 46 to 76 ms. No run at a quarter of the size showed it.
- **The answer check was slower than the service:** about 20 ms an answer, or ten minutes for one run. The oracle now computes each variant of
  the period once.
- **Profiles on a shared machine, and of a build with LTO off, misled.** The latter shows small closures as hot spots.

## The computed summary of `full`

The page index holds each page's checksum, and dosage vectors never repeat, so their checksums cannot be derived from one period. All
contigs start from zero with the same period, so `synth` computes them once, for the longest. The site encodes a vector again when it is read.
