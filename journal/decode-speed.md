# Decoding speed

## Problem

The `peak` files are 16 GB compressed and about 500 GB decoded, and scans read all of them. The limit is inflation. The
targets are at most twice its time, and 10 times the speed of bcftools (twice on multi-field BCF).

`cargo run --release -p fedvar-summarize --example decode_speed -- FILE...` measures each step on one core. All figures
here are CPU time, the best of three alternating runs, on an AMD EPYC whose 32 cores had a load average of 28 to 130.
Equal code varied by up to 1.5 times between runs, so each step is given relative to libdeflate in the same run.

## Steps

Each cell is the time of a carrier count divided by the time of libdeflate and the CRC alone.

| Step | GT-only VCF, 7,499 samples | chrX of it | chrY of it | GT-only BCF, 1,946 samples | chrX of it |
| --- | --- | --- | --- | --- | --- |
| AVX2 for diploid calls; haploid calls parsed one by one | 1.37 | 5.05 | | 1.89 | 2.89 |
| + own inflater, first version, for every block | 0.73 | 5.02 | 9.60 | 2.27 | 3.55 |
| + only for a ratio of 40 or more; vector code for haploid calls | | 1.63 | 2.03 | 2.71 | 3.23 |
| + masks kept in integer registers; repeated matches merged | 0.52 | 1.60-2.19 | 1.56 | 1.81 | 1.03 |

### Haploid calls

The first kernels only skipped `0/0`. On chrX half of the calls are `0`, each cost a mispredicted branch, and chrX is the
largest contig in bytes. The variable-width kernel now classifies every frequent call from byte masks, and PEXT moves the
results from byte positions to sample positions.

The same change made BCF *slower* at first. LLVM turned the bit operations on five masks into code that extracts each of
the 64 bits (`vpextrb`). An empty `asm!` on each mask prevents that, and the count's excess over seeking on BCF chrX fell
from 0.139 s to between 0.016 and 0.035 s.

AVX-512 for the variable-width kernel gave nothing in three alternating runs (1.66-1.77 against 1.60-1.88 on chrX), because
most of its work is on scalar masks. It was removed.

### An inflater for long matches

We had taken libdeflate as the limit. It reached only 2 to 4 GB/s on GT-only text, which is little more than matches of 258
bytes at distance 4, because it advances such a match by 4 bytes a store. zlib-rs copies it byte by byte (read in its source,
not timed). Our decoder broadcasts the pattern. It is safe Rust, its output is accepted only if the CRC32 matches, and
libdeflate decides every other case.

| Blocks | Ratio | First version | With merged matches and one table lookup a symbol |
| --- | --- | --- | --- |
| GT-only VCF, 75,000 samples | 370 | | 0.12 (15.8 GB/s) |
| GT-only VCF, 7,499 samples | 162 | 0.35 | 0.31 |
| GT-only VCF, 3,193 samples | 105 | 0.58-0.65 | 0.55 |
| GT-only BCF, 1,946 samples | 47 | 1.28-1.33 | 1.11 |
| Multi-field, chrX and chrY | 2 to 12 | 1.7-2.4 | not used |

Cells are its time divided by libdeflate's. It lost on short matches, so it ran from a ratio of 56. The decoder in
[inflate-batches.md](inflate-batches.md) has replaced it.

### BCF blocks without GT

With 75,000 samples and five fields, skipping them makes a count take 0.19 of the time of inflating the file, and a seek 0.14.
With 751 samples every block holds GT, and nothing is gained (1.01).

## First result

The count is compared with the two fastest commands that we found. `bcftools view -G -g het` stops at a record's first
heterozygous call and counts nothing, so it is a bound. `+fill-tags` was 4.6 times slower than `N_PASS`, and `stats -s -`
about equal to it.

| File | Samples | Decoded GB/s | Time / libdeflate | Faster than `query -f '%N_PASS(GT="alt")'` | Faster than `view -G -g het` |
| --- | --- | --- | --- | --- | --- |
| VCF, GT | 75,000 | 9.8 | 0.20 | 86x | 70x |
| VCF, GT | 7,499 | 6.0 | 0.54 | 67x | 46x |
| VCF, GT, chrX | 7,499 | 1.4 | 2.19 | 26x | 22x |
| VCF, five fields | 75,000 | 1.6 | 1.26 | 13.7x | 11.0x |
| VCF, five fields | 830 | 1.3 | 1.29 | 8.9x | 8.7x |
| BCF, GT | 75,000 | 8.1 | 0.15 | 61x | 29x |
| BCF, GT | 5,710 | 3.8 | 0.70 | 33x | 12x |
| BCF, GT, chrX | 5,710 | 1.5 | 1.38 | 12x | 7.8x |
| BCF, five fields | 75,000 | 3.7 | 0.19 | 11x | 7.7x |
| BCF, five fields | 751 | 0.5 | 1.01 | 1.8x | 1.5x |

A second run gave 1.59 and 32x for the VCF of chrX, 9.2x for the VCF of 830 samples and 1.7x for the BCF of 751.

The two multi-field files of under 1,000 samples miss their targets. Inflation alone is 11.4 and 1.8 times faster than bcftools
there. Inflating a block only up to its last GT would gain a little on BCF, and give up the CRC32.

## Second round

The machine has two states, which alternate within seconds. In the slow one all code takes 1.35 to 1.5 times as long, and
independent additions run at 4 a cycle instead of 5.2, as if a second hardware thread were busy. We compare figures only
within one run.

Each cell is the time of a count divided by the time of libdeflate and the CRC alone, in five alternating runs.

| File | Before | After | Change |
| --- | --- | --- | --- |
| VCF, GT, 7,499 samples | 0.45-0.53 | 0.42-0.49 | [Batches](inflate-batches.md) |
| VCF, GT, 3,339 | 0.84-0.86 | 0.71-0.76 | Batches |
| VCF, GT, 987 | 1.66-2.08 | 1.43-1.52 | Batches |
| BCF, GT, 5,710 | 0.68-0.85 | 0.57-0.74 | Batches |
| BCF, GT, 1,946 | 1.40-1.84 | 1.39-1.50 | Batches |
| VCF, GT, chrX, 7,499 | 1.62-2.03 | 1.48-1.69 | Byte compression |
| VCF, five fields, 830 | 1.22-1.41 | 1.09-1.24 | Byte compression |

### Byte compression for variable-width calls

The first AVX-512 kernel failed because it only widened the masks. This one has no mask arithmetic. A table lookup and three
byte shifts give each call a 7-bit code, `vpcompressb` moves the codes to sample order, and a second lookup classifies 64 samples
at once. That table is computed from the portable classifier, so the rules exist once.

| Form | chrX | Five fields |
| --- | --- | --- |
| AVX2 | 1.98-2.00 | 1.22-1.33 |
| One loop, which also lists the unclassified calls | 1.60-1.65 | 1.23-1.29 |
| A loop without calls that only stores codes, then classification by chunk | 1.52-1.62 | 1.16-1.19 |

The calls in the first form made LLVM keep the vector constants on the stack. In a C loop, 64 KiB takes 3.3 us with one
compression of codes, 8.8 us with one for each of a call's four bytes, and 3.1 us with a compression and no classification.

### Small or no gain

| Change | Result |
| --- | --- |
| Moving a partial record to the buffer's start every 192 KiB, not after every block | Seeking 0.100 to 0.097 s with 7,499 samples, which is near the noise. Kept. |
| AVX-512 for diploid text, without the test for 64 reference calls | The kernel took 1.1 to 1.9 times as long. |
| Listing two set bits of each word without a branch | About 1% of a count. Not kept. |
| Predicting a GT-only line's end instead of searching for it | Not built. The search is 7% of a count, and a short line would hide the next record. |
| Skipping a VCF block whose Huffman code has no LF | Not built. 98% of five-field blocks hold several DEFLATE blocks, and only decoding finds the next header. It would also give up the CRC32. |

### Result

Ranges of three runs at a load average of 20. The contig is chr21 unless noted, and `wide` is the first 300 lines of that profile's file. The ALT allele counts of eight of the files were compared
with `bcftools +fill-AN-AC`, and were equal.

| File | Samples | Decoded GB/s | Time / libdeflate | Faster than `N_PASS` | Faster than `view -G -g het` |
| --- | --- | --- | --- | --- | --- |
| VCF, GT, `wide` | 75,000 | 5.3-8.8 | 0.20-0.24 | 73-93 | 49-67 |
| VCF, GT | 7,499 | 4.1-4.2 | 0.46-0.48 | 50-75 | 30-60 |
| VCF, GT, chr1 | 987 | 1.9-3.0 | 1.49-1.51 | 22-34 | 23-34 |
| VCF, GT, 2 Mb of chrX | 7,499 | 1.3 | 1.56-1.58 | 40-41 | 32-34 |
| VCF, five fields, `wide` | 75,000 | 1.0-1.6 | 1.19-1.24 | **6.6**-14.3 | 6.2-16.8 |
| VCF, five fields | 830 | 1.0-1.4 | 1.16-1.24 | **8.0-9.5** | 5.9-8.9 |
| BCF, GT, `wide` | 75,000 | 7.3-7.6 | 0.14 | 57-58 | 32-33 |
| BCF, GT | 5,710 | 2.7-2.9 | 0.68-0.71 | 37-41 | 17-19 |
| BCF, GT, chr1 | 1,946 | 1.7 | 1.64-1.73 | 24-25 | 9.2-12 |
| BCF, GT, 2 Mb of chrX | 5,710 | 1.1 | 1.32-1.42 | 15-16 | 9.2-10 |
| BCF, five fields, `wide` | 75,000 | 3.2-3.3 | 0.20 | 14-15 | 10-11 |
| BCF, five fields | 751 | 0.3-0.5 | 1.04-1.20 | **1.7-1.9** | 1.5-1.8 |

The five-field files still miss. bcftools takes 9.4 to 11 times libdeflate's time on the VCF of 830 samples and 1.8 to 2.3 times
on the BCF of 751, so these targets need a faster inflater for short matches, and we found none. The wide range at 75,000
samples comes from changes of the machine's state during a run.

We repeated these three at a load average of 44. The VCF of 75,000 samples gave 12.4-16.3, that of 830 gave 10.0-13.0 and
9.8-15.5, and the BCF of 751 gave 1.9-2.3 and 1.2-2.5. Load slows bcftools more than our decoder, so these runs do not show
that the targets are met.

## Third round

A new [inflater](inflate-batches.md#a-token-size-at-every-bit-position) takes about 0.6 of libdeflate's time on five-field files. A review
of the batch decoder and the AVX-512 genotype kernel before this work found no fault.

The figures are from virtual machines with 4 cores of Zen 5. The five-field rows in bold are 12 runs with one busy core, and after the semicolon
36 runs with all cores busy. The other rows are three runs. The BCF of 751 samples is the first 30 MB of chr1. The old and the new build gave equal ALT allele counts on all 22 files.

| File | Samples | Time / libdeflate | Faster than `N_PASS` | Count, new / old | Point queries, new / old |
| --- | --- | --- | --- | --- | --- |
| **VCF, five fields** | 830 | 0.55-0.82; 0.52-1.06 | 14.9-21.4; 14.4-25.3 | 0.67; 0.64 | 0.61; 0.59 |
| **VCF, five fields, `wide`** | 75,000 | 0.64-0.90; 0.63-1.43 | 15.6-25.6; 12.5-24.3 | 0.60; 0.68 | 0.66; 0.63 |
| **BCF, five fields** | 751 | 0.36-0.72; 0.47-0.64 | 2.5-4.6; 2.2-4.9 | 0.54; 0.56 | 0.58; 0.55 |
| VCF, five fields, by bgzip or zlib at levels 1 to 9 | 830 | 0.60-0.89 | 10.8-24.0 | 0.62-0.72 | 0.56-0.68 |
| BCF, five fields, by bcftools or zlib | 751 | 0.44-1.11 | 2.5-5.3 | 0.58-0.61 | 0.55-0.57 |
| BCF, five fields, `wide` | 75,000 | 0.12-0.16 | 19-25 | 0.60 | 0.50 |
| VCF, GT | 987 to 75,000 | 0.15-1.53 | 32-115 | 0.89-1.00 | 0.62-0.86 |
| VCF, GT, chrX | 7,499 | 1.34-1.47 | 46-52 | 0.90 | 0.80 |
| BCF, GT | 1,946 to 75,000 | 0.14-1.61 | 25-84 | 0.87-0.97 | 0.60-0.77 |
| BCF, GT, chrX | 5,710 | 1.16-1.30 | 17-20 | 0.78 | 0.66 |
| VCF, 1000 Genomes calls | 2,535 | 0.70-1.08 | 17-26 | 0.73 | 0.69 |
| VCF, HG002 | 1 | **2.4-3.7** | **4.0-5.2** | 0.84 | 0.76 |

New over old compares three alternated invocations of each build (12 with all cores busy), by the median of their midranges relative to libdeflate.

The three targets that were missed are met in every run. On these machines bcftools took 9.1 to 18 times libdeflate's time on the VCF of 830 samples, and 9.4 to 11 times in the
second round. With 9.4 and a count at 0.8 of libdeflate, the factor would be 11.7. A CPU without AVX-512 VBMI2 keeps the second round's figures.

The file of one sample misses both VCF targets, as it did before. It has 700 bytes a record, and about three quarters of its time is work for each record.

Outside inflation, a count of five-field VCF spends about 12% in the genotype kernel and 3% in the search for line ends. Joining the two was not built,
because it can save only the 3%.

## Fourth round: the cost of a record

The files are HG002 chr20 (one sample, 85,951 records of 700 bytes) and the first 10 and 100 samples of a GT-only chr1 (64,647 records).
The figures are from virtual machines with 2 cores. Runs of one build differ by up to two times, and the smallest file takes libdeflate only 4 ms.

### Roofline

libdeflate takes 280 ns for a record of HG002, our inflater 190 ns and bcftools 4,600 ns. The targets therefore leave 370 and 270 ns for all other work,
which took 670 ns. We estimate its floor at 200 cycles, or 55 ns: two searches of the line at 32 bytes a cycle, 160 bytes written and read twice,
250 instructions and four mispredicted branches. For BCF of 10 samples, a tenth of bcftools' time is 80 ns and inflation takes 43, so that target is below the floor.

### Steps

Each cell is the time of a count divided by libdeflate's, as the median midrange of five alternated invocations. A row adds one change to the row above,
so a change's own gain is their difference. The changes were not timed separately against the first row. Differences under about 5% are noise.

| Step | HG002 | VCF, 10 | BCF, 10 | VCF, 100 | BCF, 100 |
| --- | --- | --- | --- | --- | --- |
| Before | 2.99 | 9.05 | 8.50 | 5.63 | 5.89 |
| 1. One mask of tabs for the first 64 bytes; POS parsed from bytes; stream reads inlined | 2.70 | 8.78 | 8.05 | 5.01 | 5.62 |
| 2. One-letter alleles without calls, inside an inlined `normalize_allele` | 2.71 | 8.55 | 7.89 | 5.09 | 4.71 |
| 3. The last vector of calls is padded; no `memset` for short bitmaps; empty sets are not counted | 2.28 | 7.94 | 7.10 | 4.04 | 4.26 |
| 4. Insertion sort over at most 16 lines | 2.29 | 6.53 | 6.60 | 3.46 | 3.67 |
| 5. Batches of 256 alleles instead of one growing vector (removed) | 2.30 | 6.75 | 6.47 | 3.57 | 3.79 |
| 6. `normalize_snv` replaces the inlining of step 2, and alleles are written once, in the batch | 2.15 | 6.13 | 5.98 | 3.25 | 3.62 |
| Step 6 in a later run of seven invocations | 2.12 | 6.39 | 5.94 | 3.45 | 3.61 |
| 7. Without step 5, in that run | 2.04 | 5.89 | 5.54 | 3.15 | 3.44 |

### Wrong guesses

- We expected inlining to keep an SNV in registers. Its path joined the path of indels in a stack slot, and each of three moves loaded 16 bytes from
  narrower stores. These failures of store forwarding were a third of `select_alleles`. Step 2 therefore sped up seeking and hardly changed the VCF counts.
- A comment said that the standard stable sort exploits nearly sorted lines. Its time was 5% of the profile, which we attribute to runs that multi-allelic records cut too short to be detected.
- Vector growth costs nothing that we could measure. Small batches were slower, also when each reserved the sizes of the previous one.
- The search for the end of INFO and the search for LF remain separate. Together they are about 14% of a count of HG002, and joining them can save less than half of that. It was not built.
- `memory_size` never appeared in a profile and is unchanged. So are the 160 bytes of `RecordAllele`. Storing a set of up to 64 samples in the allele was estimated at 4% and not built.

### Result

Each cell has the median and the range of nine runs. The old and the new build ran in separate invocations on one machine, each alternated with libdeflate and bcftools.

| File | Time / libdeflate, before | After | Faster than `N_PASS`, before | After |
| --- | --- | --- | --- | --- |
| HG002 | 3.04 (2.70-3.47) | **2.00 (1.68-2.39)** | 5.5 (4.5-6.0) | **8.2 (7.2-8.9)** |
| VCF, 10 samples | 9.84 (8.19-13.5) | **5.69 (4.59-7.21)** | 3.3 (3.0-4.0) | **6.1 (4.5-7.1)** |
| BCF, 10 | 8.48 (5.78-11.8) | **5.36 (3.26-6.49)** | 1.4 (0.9-1.8) | **2.4 (1.1-4.7)** |
| VCF, 100 | 5.33 (4.32-5.89) | **3.09 (2.32-3.71)** | 8.3 (5.7-11.1) | 18.5 (9.99-29.3) |
| BCF, 100 | 5.84 (4.90-7.37) | **3.51 (2.43-4.17)** | 4.0 (3.2-5.0) | **6.7 (5.7-9.4)** |

The bold cells miss a target. HG002 still takes 370 ns a record outside inflation, and no function has more than about a fifth of that. The three passes over
the stored alleles (sort, merge and drop) take about 120 ns, so the next step would be a count that does not store them. Point queries changed by 1 to 14%, since inflation dominates them.

Counts of cohort files, as time over libdeflate's in nine alternated runs:

| File | Before | After |
| --- | --- | --- |
| VCF, GT, 3,705 samples | 0.71 (0.57-0.90) | 0.55 (0.48-0.58) |
| VCF, five fields, 830 | 0.76 (0.67-0.85) | 0.70 (0.58-0.85) |
| BCF, GT, 1,946 | 1.36 (1.25-1.47) | 1.20 (1.09-1.32) |
| BCF, GT, 5,710 | 0.61 (0.49-0.64) | 0.57 (0.45-0.59) |
| BCF, several fields, 489 | 0.58 (0.51-0.61) | 0.63 (0.50-0.77) |

The last row is probably noise: building segments, which decodes the same records, went from 0.59 to 0.57 in the same runs. The ALT allele counts of all ten files were equal.
On 432 small VCF and BCF files with one or two changed bytes, the old build and step 6 gave the same 141 counts and the same 291 error messages.
