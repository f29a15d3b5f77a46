# Computing 1.5 PB on demand

## Problem

The `full` federation cannot be stored, yet each file must be valid BGZF with a valid index and summary, and each answer
must be known exactly. A site has to serve any byte of a 29 GB file without computing the bytes before it, and a query
without summaries reads 4 GB within seconds.

## Options for the sample columns

| Option | Estimate | Verdict |
| --- | --- | --- |
| Compress on demand into padded blocks | 160 core-seconds of compression for one query | The sites would be the bottleneck. |
| Store one 16 kb window for each site | 7.6 GB, and minutes to generate | Too few distinct records. |
| Patch genotype bits into a template with fixed Huffman codes | Exact sizes, little memory | Needs our own encoder, and inflates unlike a real file. |
| **A pool of whole sample columns, compressed once** | 344 MB for all sites | Real blocks, at the real ratio and speed. |

Only the last was built. The pool has 1,152 entries, from singletons to a frequency of 0.9. The model selects an entry for
each locus and site, and the oracle reads the same calls, so the oracle never sees a file.

## Offsets and totals

Bases and loci repeat every 131,072 positions. The first nine columns of a record are one uncompressed block, and the ID
column pads it to a size that does not depend on the contig or the position. An offset is then a multiple of the period's
size plus an entry of one table. Summary blocks hold relative positions, so they repeat too, and the oracle counts a whole
contig from the 128 windows of one period.

By calculation, the spectrum of the other profiles would give a site about 12% of the loci, and 0.4 PB in all. Half of the loci are still
singletons, but the others have a log-uniform 0.05 to 100 copies a site.

## Result

`fedvar synth --profile full` wrote 3.5 GB (3.0 GB of it the reference) in 21 s on 10 threads. It describes 55,800 files and
1.6 PB. A test requires that a computed summary equals the output of `fedvar summarize` byte for byte, and that bcftools
counts the oracle's alleles, at 40 samples. bcftools also queried a file of 75,000 samples over HTTP.

## What it does not model

- Every contig is diploid, and every file is a VCF with a TBI.
- Records start at block boundaries, which those of `bgzip` do not.
- Carrier sets repeat, so distinct carriers stop growing after one period. With 1% common alleles they saturate within a few kb
  anyway, and `allele_count` and `variant_count` are what check a large region.

## First runs on a cluster

Registration of the 55,800 files took 123 s on a loaded machine. The first peak run then answered 31% of its queries and
no scan, and each worker reached 13 GB. Three causes, found in this order:

- 2.8 GB was the memory-mapped reference. Random lookups map whole large pages, so all of it became resident. The
  reference is now read through one 2 KiB page for each thread. That also removed the only `unsafe` block there, and a
  truncated file fails a task instead of killing the node.
- A scan decided which summary blocks it lacked before it waited for its turn, so the eight scans of a contig each read
  every file: 388,000 reads in 20 s. It now takes its turn first.
- The 10 GB of heap were first blamed on large futures of waiting scans; clippy's `large_futures` showed none above 5 kB.
  They were parsed headers of 75,000 samples during registration, which now has its own memory budget.

## Scans that ran as interactive queries

At peak load the first wave gave a p99 of 4 to 6 s and busy responses. We had blamed CPU contention, and built a second runtime for it. A profile by thread showed that this runtime
used **no** CPU in the run, and that most cores were idle. A summarized count plans under 16 MiB, so it was classed as interactive, although it reads 58 files at each site and checks each one's version.

Runs of 8 s from empty caches:

| Step | Worst p99 ms | Slowest scan, s |
| --- | --- | --- |
| Before | 5,674 | 7.7 |
| Each file of a long region counts 64 KiB, so these plans are scans | 422 | 9.3 |
| + requests that nobody waits for leave the base of the reserve | 405; 740 | 5.2; 10.0 |
| + the load starts 15 s after the last registration | 473 | 3.3 |

Before these steps, long counts of one contig were also sent to one reader whatever their bounds. Placed by their first position, they had read the same totals at all three. That was not timed alone.

The scans' limit is the stalling site. 2% of its reads hold a permit for 8 s, and a wave needs 3,850 reads there. The stalled requests filled the scans' two thirds of the permits, so scans
waited for the stalls to end while the reserve stood unused. That is fixed. But registration and the prefetch of summary heads end last at that site, and by calculation leave about 170 of its 270 permits
stalled for the next 8 s. No policy recovers those, so the figures are given with and without a delay.
