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
