# Merging, storing and paging rows

## Problem

A `records` query merges one sorted list from each dataset. chr22 has over 6 million variants at 40 sites, up to 240
million input rows, and must end within 120 s in bounded memory. A tenth of the hot-gene load is `records` too, and at
10,000 queries/s that tenth is most of the coordinator's own work.

Figures are from `cargo bench -p fedvar-query`: one thread, prepared worker results, an in-memory ledger, on a shared
machine whose load made repeats differ by up to 2x.

## Bounded memory

A list whose estimate fits 32 MiB is fetched whole and merged at the end, so a site that fails costs the others nothing. A
larger one is merged in lockstep: each dataset has a window of tasks, sized from its observed batches, and merged rows go
straight into result chunks. Merged rows hold counts from every site, so if a site fails midway, the merge starts again
without it. Keeping per-site counts in the chunks would avoid that, and would multiply their size by the number of sites;
it was not built. A hung site would block the merge until the timeout and leave no time for the others, so a site that blocks
it for half of the remaining time is declared incomplete.

## The merge

The roofline is one varint decode and one addition of seven counters for each input row, about 10 ns.

| Version | CPU for 2,000 queries of 1,400 rows (3 runs) | CPU of the contig benchmark |
| --- | --- | --- |
| Binary heap of owned rows | 6.53, 4.44, 4.57 s | 65.8 s |
| Table indexed by position, borrowed rows | 3.52, 4.11, 3.37 s | 35.8 s |
| Also inlined decoding and the compact stored row | 2.77, 2.21, 2.81 s | 24.9 s |

The contig benchmark merges 60 and 240 million input rows twice each, and pages 11.4 million rows to JSON.

The heap was expected to cost 50 ns an input row and cost 114 to 132. Each row paid an unpredictable sift through 40 entries, two
string copies and a comparison of alleles. The table takes 4,096 positions at a time: each dataset adds its rows to the entry of
their position, an SNV is recognized by a two-byte code, and a bitmap yields the entries in order. Its cost does not depend on the
number of datasets. It measured 42 ns an input row before the inlining, which includes validating each batch on arrival and the
in-process transport, so it is still about four times the roofline. The heap has no case in which it wins, and was removed.

On a cluster, all 6,671,880 rows of chr22 of the `full` federation took 8.7 s, with at most 379 MiB at a coordinator (one run,
shared machine, every row checked).

## The stored form

A row was first a postcard struct of about 23 bytes. The rows of a 100 kb region then exceeded the 32 KiB that are committed with the
document, and needed a chunk file that is synced on a majority before the commit. Rows now omit their usual values and store
differences, as `RowBatch` does, and a singleton SNV has 6 to 8 bytes.

A cursor is a row number, and the document holds each chunk's last row number, so a page reads only its own chunks of 128 KiB.
Paging to JSON ran at 1.2 to 2.2 million rows/s on one thread.

The document without rows was 1,365 bytes for 40 sites, of which two thirds were IDs. That is 140 GB for the 100 million queries of
72 hours at peak, over half of the default quota. With zstd at level 1, the request and the document together take 406 bytes (IDs
like `site07-genomes`), and the added CPU was within the noise of this machine. Interning the list of datasets in the ledger would be smaller
still, but it would make a document depend on a second record.

## Where a query's time goes

| Query, engine only | Time | JSON |
| --- | --- | --- |
| Variant count, 40 sites | 108 µs at best | 5.4 kB |
| Variant count, 200 sites | 449 µs at best | 25 kB |
| 1,400 rows, 40 sites (before the compact row) | 1.4 ms at best: 40% merge, 25% JSON | 273 kB |

The variant profile is flat: no function has over 5%. The benchmark's mix thus needs about 0.25 ms of the engine. Whole coordinators used
0.8 ms a query at 4,000 hot queries/s (39 CPU-s for 48,177 queries, three coordinators, including HTTP, TLS, Raft and the driver's
reads of every ID). A cache of answers at the coordinator would save only the workers' 0.35 ms and part of the engine's share, and was not built.
