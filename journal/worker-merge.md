# What a worker merges

## Problem

The coordinator did work for each dataset, and for a list it did that for each variant. At 2,000 datasets, 10,000 variants took 11.6 s,
and 250,000 would have been 500 million lookups that one thread builds, encodes, decodes and adds. An uncached `records` query on `full`
makes it merge about 85,000 rows of 40 sites, and five times as many of 200.

The design asked for one reply from each worker, merged over its whole sites. But an answer names each dataset's verdict and counts,
so some result for each dataset must travel. What can be merged differs by operation.

## Options

| Result | Option | Verdict |
| --- | --- | --- |
| One variant | Sum the counts at the worker | Not built. The result for each dataset is the same 20 bytes, and the sum is 13 additions. |
| A list | Sum each variant over the worker's datasets | Not built. It keeps a cost for each variant in each dataset at the worker, and a site that fails later would have to be subtracted. |
| A list | **Send the variants once for each call, and answer in runs of equal results** | Chosen. Results stay separate for each dataset, so retries and hedges need no new rule. |
| A region's count | **Numbers in place of two bitmaps, from a dataset's only task** | Chosen. |
| Rows | **Sum the rows of whole sites** | Built, and off by default. |
| Rows | Sum the datasets of one site | Not built. A site's datasets go to different readers, and small datasets share few rows. |
| Hot blocks | Keep such sums at the workers | Not built; see below. |

## Lists

- `TaskSpec` holds all of a task but its dataset. The coordinator builds each distinct one once, and a call encodes it once.
- Between two keys, and up to the next edge of the targets, all variants of one type have the same result. The worker evaluates the
  first and counts the others. Eight or more lookups in one chunk of keys share its decoding.
- The coordinator adds a run to a difference array, in constant time.
- A dataset had at most 128 tasks in flight, so 10,000 variants on `full` took several rounds of reads. Now all are sent at once.

`benchmarks/many_datasets.py` (200 sites, 2,000 datasets of 20 variants without summaries), at `69e614d` on 8 idle cores, one run:

| Variants | Time | Coordinators' CPU | Workers' CPU |
| --- | --- | --- | --- |
| 10,000 | 0.6 s (11.6 s before, on 32 busy cores) | 0.4 s | 1.4 s |
| 250,000 | 11.4 s | 6.7 s | 26.8 s |

That is 54 ns at the workers for each variant in each dataset. They still look at every lookup several times, and the path for
source files copies them. These datasets are tiny, so the figures show the fixed cost, and not that of reads.

## Rows

A worker sums the rows of those finished tasks that are the first attempt of their site's only task. Each row carries the number of
sites at which it exists. The coordinator accepts the sum only if it still needs every task in it, and if the merge accepts each
one's output. Otherwise it asks the same worker again for the rest, unsummed, which is answered from the cache if the site allows one.
A wrong guess was that only hedges can spoil a sum. So can one dataset whose right margin was too small, and a test now has that case.

Uniform queries at 200 a second for 20 s on `full --scale 0.25` (40 sites, 3 workers), at `69e614d`. Three machines of 8 cores each ran
two seeds, in alternating order. CPU seconds for about 4,000 queries:

| | Coordinators | Workers | Worst class p99 in ms |
| --- | --- | --- | --- |
| Unsummed | 39.1; 38.0; 45.0; 41.9; 39.1; 38.2 | 31.4; 31.3; 35.7; 33.6; 30.6; 30.8 | 201; 195; 227; 203; 185; 192 |
| Summed | 39.2; 37.2; 43.9; 39.6; 42.9; 34.9 | 33.0; 32.8; 37.4; 34.5; 35.7; 30.4 | 197; 194; 217; 207; 195; 178 |

In profiles of the standard mix, the sum cost the workers 0.10 ms for each query, and saved the coordinators 0.07 ms of their merge.
Each row is still encoded and decoded once, only earlier, and the sums are encoded again. We expected a gain with many sites, because the
coordinator's merge is serial, and at first turned it on from 64 sites. [The runs at 200 sites](read-cost.md#200-sites) were too noisy to
confirm that, and their one complete pair favoured the unsummed rows. So `query.sums_rows_at_workers` is off.

## Hot blocks at the workers

A block at the workers still costs each query one call to each worker and one task for each dataset, with its checks of pause,
lease and version. A query that workers answer from memory with almost no evaluation is therefore a lower bound for that design.
`many_datasets.py` has one: its region count is unsaturated, so it goes to the workers, which count 20 cached rows for each dataset.
In the run above, with 64 clients:

| Answered by | Coordinators | Workers |
| --- | --- | --- |
| The coordinator's hot block (the rows of the same region) | 3.0 ms | 0.3 ms |
| The workers' memory | 6.1 ms | 13.8 ms |

The coordinator's share alone is twice the whole cost of the other design, so we did not add another holder that each purge must reach.
