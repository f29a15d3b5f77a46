# The cost of a task, a read and a probed dataset

## Problem

On `consortium`, an uncached region has about 550 tasks and as many reads, and a probe visits 3,000 datasets. Once pages are small, these costs are most of the workers' CPU.

Unless stated, figures are from `--scale 0.03` with one coordinator and four workers, on a machine with two to four times as many threads as cores and without link-time optimization.
They are about twice those of an idle machine. The virtual machine has no counters of cycles or cache misses.

## Where it goes

| | Floor | Measured | Of which |
| --- | --- | --- | --- |
| A task without its read and its evaluation, at the worker | 2 µs | 100 µs | Lookups of the dataset, the site, the head and the contig, the plan, and the cache |
| The same at the coordinator | 1 µs | 13 µs | No step above a quarter |
| A read at the worker | 25 µs for two system calls and a wakeup | 150 µs | 35% in the kernel, and the rest in permits, breakers, headers and nested futures |
| A read at the site | The same | 110 µs on the idle machine | 40 to 48% in the kernel |
| A dataset in a variant's probe | 0.05 µs | 2 µs | Its confirmation, its footprint, its site, and the keys of the genomes |

The floors are estimates. Outside the kernel, no function of the task and read paths has 2% of the worker. In the probe, whose instructions we looked at, the samples are on loads through pointers:
each dataset's structures are used a few hundred times a second, and have left the cache in between. Futures have 1.2 to 2.2 kB, so their size is not the cause.

A trace of every task showed no dependent reads: each had at most one round. Tasks were not spawned one by one either, as we had assumed: those of a query share one future at each worker.

## Changes

| Change | Gain by itself |
| --- | --- |
| [A probe evaluates cached pages](probed-pages.md) | The tasks of hot counts |
| The pages of a small read stay in the cache from their first use | Follows from the table: keeping 12 kB costs three page faults, and reading it again 250 µs |
| Short loops load the first cache lines of all datasets before the probe's own loop | Median ns for a dataset, switched at random for each probe: variants with few answers 2,267 to 1,840, and with many 2,806 to 2,751; rows 1,637 to 1,302; counts from pages 18,400 to 17,900. With one worker for all sites, two runs gave 5 to 16% for variants, and +13% and -4% for rows. |
| A region is clipped by the footprint's buckets, in place of a binary search to the contig's end | Not measured alone. Binary searches were 3.8% of the workers at full size. |
| The stored sums have 32 shards | Not measured alone |
| A site is opened by a hash and one lock, in place of a tree and three | Not measured alone. It was 0.8% of the workers. |
| A request without credentials is written without a header map | Not measured alone. It was 1.3%. Sites with credentials do not gain. |

## What failed

- **Transparent huge pages,** at two of four workers of one cluster: 183 to 308 µs a task with them and 169 to 230 without for region counts, and 523 to 570 against 532 to 685 for variants.
  That is no gain, and memory was up to twice as large.
- **Other allocators,** one at each worker, in µs a task over three runs: mimalloc 479, 393, 343; glibc 500, 391, 383; jemalloc 552, 403, 401; tcmalloc 465, 378, 338.
  The workers had different sites, so only jemalloc is probably worse.
- **A stack of freed blocks for each thread and size,** in front of mimalloc, so that the next allocation gets a cached line. It was switched every second, at two workers in opposite phase to the others.
  CPU time fell by 3.7% and 3.5%, each ±3, and the allocator's share of the profile from 8.7 to 5.7%. That does not justify an unsafe allocator of our own.
- **A weak pointer to the summary's head** would save one of a task's lookups, about 1%. The cache would no longer see that the head is in use. Not built.
- **Idle CPU** is 0.04 to 0.06 cores for each worker, and version confirmations were about 1% of a loaded one. Neither was changed.

## What stands in the way

The remaining costs are spread over hundreds of cache lines, and none of the changes above removes a tenth of them. Halving them needs one flat record for each dataset and contig, with its confirmation,
strata, coverage and page index, and a read path that is one state machine. Avoiding a read gains more: each costs as much as a hundred probed datasets. The test site was left as it is.
