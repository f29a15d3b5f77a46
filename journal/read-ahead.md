# Reading ahead in sparse contigs

## Problem

With [RegionCounts pages](region-counts.md), a uniform `count` on `consortium` read a fifth of the bytes, but the workers' CPU time fell by only a quarter. About 400 of its 550 requests each fetch
2 kB of an exome, and `records` fetch 4 kB. All those pages have 3.4 GB and fit the caches, but 18 counts a second need a minute to visit 60% of the 1,170 genes.

From the runs below, a request costs 240 µs at the worker and the site together, and a cached kilobyte about 2.7 µs. So 64 KiB cost less than a request.

## Options

| Option | Result |
| --- | --- |
| Larger pages | Every evaluation, also of a cached page, would decode more. Stored summaries would not gain. |
| Load the pages with the keys | No request at all, but `resident: keys` promises that counts are read only for queries. |
| **Read a missing page with its neighbors** | Chosen. It needs no change of the format, and also serves `records` and variants. |
| Cache a window as one entry | A tenth of the entries, but each lookup would first have to find its window. Not tried. |

The window is the longest aligned interval of 0.5 to 4 Mb whose pages lie within 64 KiB. Alignment makes concurrent requests equal, so that they are shared, and keeps a window within one reader's run.
No window of a genome is that small, so genomes are never read ahead.

It would multiply the bytes of a rare query, or evict useful pages. So it starts after 16 misses of a dataset at a worker, ends when the partition is two thirds full, and spares sites that limit their bytes.
A neighbor that fails its checksum is dropped, because the query does not need it.

## Results

`--sites 60` at full length, one coordinator and three workers, empty caches, one run each on a busy machine. CPU times include idle time, and differ by a fifth between equal work: see the coordinator's.
"Off" is `worker.reads_ahead=false`. Every answer was right.

| For each query | Reads | MB | Workers, ms | Sites, ms | Coordinator, ms | Median; p99, ms |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| Uniform `count` at 18/s for 40 s, off | 113 | 1.05 | 31.8 | 15.8 | 9.4 | 289; 806 |
| On | 66 | 1.31 | 26.0 | 10.2 | 9.3 | 227; 581 |
| Uniform `records` at 8/s for 40 s, off | 126 | 3.09 | 63.1 | 23.4 | 46.5 | 340; 779 |
| On | 88 | 3.94 | 52.1 | 15.9 | 37.3 | 255; 633 |
| A first wave of 200 scans, off | 134 | 1.40 | 51 | 17 | 15 | |
| On | 112 | 1.45 | 69 | 20 | 20 | |

A first wave of scans gains few requests and no measured CPU time, probably because its tasks start together, before any window has arrived.
The requests that remain are mostly those of genomes and of datasets with withdrawals.
