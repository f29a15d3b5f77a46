# Which summary pages the cache keeps

## Problem

A page stayed in a partition of 64 MiB until its second use, because filling gigabytes with pages that nobody read again had cost 23% of the workers' CPU on `full` in page faults (`hot-blocks.md`).
On `consortium` that partition lasts under a second. About 400 of the 550 reads of a uniform region are the pages of one gene in an exome dataset, and there are only 1,170 genes. They were read
again and again, while half of the 32 GiB was empty.

## Options

A read with its task costs about 250 µs at the worker and the site, whatever its size. Keeping a page costs a fault for each 4 KiB, estimated at 1 to 2 µs, and nothing once the allocator reuses memory.

| Option | Verdict |
| --- | --- |
| Keep every page | The Counts pages of all genomes have 24 GB, and the Calls pages of those with withdrawals 44 GB. Most would never be used again, and would displace the small ones. |
| Remember the keys of evicted pages, and keep a page at its second read | Each gene is read twice. In a run of 120 s that is most of the reads that it could save. |
| Keep the pages of datasets with targets | It says nothing about the cost, and misses the pages of variants and of counts. |
| **Keep the pages of a task that reads at most 32 KiB** | Their faults cost about 5% of the read, so a reuse of one in twenty pays. |

The first limit was 48 KiB, for the Calls pages of exomes with withdrawals. With `masked-pages.md` those are no longer kept, and the limit had mostly admitted the Calls page of a single variant.

Such pages stop at two thirds of the main partition, because the prefetch of heads stops at three quarters. Masked and withdrawn pages always go there: each saves a read of 17 to 300 times its size.

## Gain

It was not measured alone. The first full-size run with it also had RegionCounts pages, and needed 50 reads for each query sent in place of 77, but more of its queries were busy.

## What stands in the way

In the profile of that state at 1,000 queries/s, the cache's `get` is 3.1% of the workers, page faults and all copies 3.2% each, insertions 0.7%, and checksums and the sweep for expired entries 0.3% each.

- A `get` probably waits for memory, in a table of over 500,000 entries without huge pages. More shards would not change that, and an index must fit into one.
- Each page is copied out of its response, so that it holds no permit for the memory of reads. A slice would hold one while the task waits for another.
- A purge scans the table under its write lock. It is below 0.2% of the profile, which bounds it by about 45 ms.
