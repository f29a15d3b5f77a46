# The summary format

This describes versions 1 and 2, whose code is in commit `8b0b9a7`. `evaluator.md` has the decisions of version 3.

## Problem

At 75,000 samples one position costs about 100 MB through a stock index, and its counts are 9 bytes. A summary must
answer every query exactly, with few range reads, from 56,000 files whose metadata the workers keep in memory.

## Parquet against a format of our own

`parquet_comparison` (an example of `fedvar-summarize`) stores the same rows and carrier sets as Parquet, with zstd, delta
encoding, statistics for the position only, and our encoding of the sets. The input is one file of the `full` federation:
28.8 GB of VCF, 103,853 variants, 75,000 samples. Times are means of 200 runs in memory on a shared machine.

| Format | Size | Metadata | Parsed | Parse time | Lookup reads | Lookup time | Whole-file count reads |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **Ours** | 30.7 MB | 7.8 kB | 27 kB | 10 us | 1.7 kB | 4 us | 19 bytes |
| Parquet, 256 rows a group | 22.2 MB | 322 kB | 2,109 kB | 744 us | 2.7 kB | 164 us | 20.8 MB |
| Parquet, 2,048 rows a group | 19.0 MB | 41 kB | 269 kB | 97 us | 12 kB | 320 us | 18.3 MB |
| Parquet, 16,384 rows a group | 17.8 MB | 6.0 kB | 40 kB | 16 us | 59 kB | 1,213 us | 17.4 MB |

Parquet is smaller, and other tools can read it. It lost because small groups make the metadata large (118 GB parsed for
55,800 files, against 1.5 GB) and large groups make a lookup slow: at 40 sites, 1.2 ms is 48 ms of CPU for one query. It
also has no place for totals. The last column shows their absence, not a limit of Parquet: they could be a second table
with a second footer. One large group with a page index was not measured; a lookup would need a range of each of 11 columns.
This federation repeats carrier sets from a pool, which favours zstd in the larger groups.

We do not compress blocks. The summary above is 0.11% of its source, against a limit of 0.5%, and 97% of it is carrier
sets and totals, of which a region count reads only a few blocks.

## Decisions

- **Block size.** An edge of a count reads one block's carrier sets, and the inside reads one total for each block. For a
  50 kb region at one variant in 8 bases and 234 bytes a set, both 2,048 and 4,096 bases give about 350 kB by calculation;
  the larger halves the head. Sparse files would have nearly empty blocks, so a block also needs 128 rows. The first value,
  256, was above the 200 rows that one site of `full` has in a window.
- **Totals with a fan-out of 16.** A count of any interval reads at most 30 totals a level, in two contiguous runs.
- **Sets as complements.** The carriers of a few kb are nearly everyone. Listing the absent samples makes the root 19 bytes
  instead of 9.4 kB, and shortens a scan's answer on the wire too.
- **Blocks own variants by normalized position**, and the head has each block's largest span end. Copying a long deletion
  into every block that it spans would save a read, and make a block depend on its neighbours.
- **Relative positions, and a checksum keyed by the block's index.** Equal windows have equal content, which lets a site
  compute a summary on demand, and a block served for another one still fails its checksum.
- **`pass_only` in the same rows.** Almost every variant is in one view or in both with equal counts, so exceptions are
  listed instead of storing two tables.
- **No dosages.** Two files that list one variant for the same samples cannot be merged from counts and carrier sets. Storing
  the dosage and the missing calls of every sample would cost an estimated 750 bytes a variant at 1% missing calls. Such a
  query reads the source instead. Totals are skipped only for the blocks in which the files' positions overlap.
- **Sampled hashes.** Size and index do not identify a file: a changed genotype can leave both equal. Hashing 37 TB at
  registration is impossible, so files up to 8 MiB are hashed whole and larger ones in 16 ranges.

## `fedvar summarize`

A later indel can left-align into a block that is already written. The writer holds back the last 16 kb, and starts the contig
again with a larger margin if that was not enough; a test has a shift of 199,989 bases.

On `fedvar synth --profile wide` (1,198 MB, 75,000 samples, GT:AD:DP:GQ:PL), three alternating runs, with a load average of 80
on 32 cores:

| Threads | CPU time | MB/s a core | Wall time | Peak memory |
| --- | --- | --- | --- | --- |
| 1 | 6.00-6.34 s | 189-200 | 5.7-6.1 s | 70 MB |
| 8 | 5.93-6.87 s | 174-202 | 2.4-3.0 s | 193 MB |

The output is 458 kB, 0.038% of the source.
