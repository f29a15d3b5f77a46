# The cost of a query on unmodified files

The rules for [calls at a base](calls-at-a-base.md) and [call quality](call-quality.md) doubled the workers' CPU time on `peak`, from 17.4 to 36.7 ms a query.
The target is 35% below 0.3.

## Method

One thread decodes chr1 of all 40 sites of `peak --scale 0.08`, and a twelfth of chrX, in a build with thin LTO. The machine, an Intel Sapphire Rapids, had a load
of 80 to 250 on 32 cores, and equal runs differ by 15%. Figures are CPU milliseconds, and are compared only with runs of the same minute. A hash of all
blocks was equal before and after each step.

A build without LTO is no substitute: it leaves `_mm256_movemask_epi8` and `copy_within` as calls, and they were its top functions. A small federation
is no substitute for the benchmark either. Its scans are short enough to be batch queries, and its windows are so few that uniform traffic looks hot: window loads were 68% of the bytes.

## The floor

| Sites | Share of bytes | Share of the time of a count | Inflation and CRC | Count |
| --- | --- | --- | --- | --- |
| 12 with five FORMAT fields | 73% | 34% | 279 | 541 |
| 28 with only GT | 27% | 66% | 380 | 1,050 |

These are of chr1 after the first two steps. One more pass over the text costs about a third of inflating it, so the floor of a count is 1.3 times inflation.
libdeflate takes three times as long as our inflater.

## Steps

| Work | Before | Decoder | Builder |
| --- | --- | --- | --- |
| Inflation | 750-780 | | |
| Seeking a position | 943 | 785 | |
| The survey of a registration | 1,401 | 990 | |
| Decoding all calls | 2,436 | 1,290 | |
| Blocks with counts and totals | 2,585-3,084 | 1,923 | 1,821 |
| Of those, five-field VCF | 1,013-1,171 | | 440 |
| Of those, five-field BCF | 218-309 | | 95 |
| Of those, VCF with only GT | 1,000-1,184 | | 900-950 |

**Decoder.** It parsed every FORMAT field of every sample, and kept a list for each property of a call.

- A reference call matters only if it lacks reads, or with `calls: high_quality` if it has a low quality. Both need a small number in a known field. A vector search finds
  the columns that can have one, and only those and the carriers are parsed, by the same rule as before.
- A first search guessed small numbers from their length, and would have missed a DP such as `5,3` or `25e-1`. The search now knows the index of each field, and
  passes every unusual spelling to the parser.
- Calls go into bitmaps, of which only the used groups of 64 samples are cleared and read, and from there into disjoint classes. The builder counts classes, and visits no person.
- A survey reads the reference in one loop after the records, where the cache misses overlap.

**Builder.** A person with one span needs no list, events are sorted by radix, and a row is divided by callability only for the people who have one.

| Later step | Gain alone, on files with only GT |
| --- | --- |
| The changes at a position are found by an index for each person, and sorted only for stored calls | Two sorts of 5% disappear from the profile |
| A match at a distance of 1, 2 or 4 is written with aligned stores. Its stores had advanced by 60 bytes | 6 to 9% of inflation |
| The same stores, with the pattern from a vector load | Under 3%. The load waits for the store before it. With the sweep, a count went from 1,134 to 1,025. |
| AVX-512 for the test of 64 reference calls | None (10.9% of the profile against 8.6%). Removed. |

## Compressed rows

After the first wave, a scan for `records` and most small queries read a file only if the [rows of its shard](shared-scans.md) are not cached. The five-field sites' rows
always fit, so the later waves decode only the files that cost most for each byte.

| Rows of the whole federation, extrapolated from chr1 | Plain | zstd, level 1 |
| --- | --- | --- |
| Five fields | 62 MB | 35 MB |
| Only GT | 440 MB | 235 MB |

The cache has 160 MB. Compression takes 1.2% of the time of decoding, and decompression 0.5%. A lookup decompresses a page of 8 KiB or one slice, in about 25 us.
The rows of any file can now fill three quarters of the partition, instead of half, because the others need less. By calculation, the cached share of the
files with only GT rises from under a fifth to about two fifths. Its gain was not measured alone.

## Not built

| Option | Estimate |
| --- | --- |
| Skipping the blocks of an index window before a variant | 2 to 3% of the run. It needs the longest spans of each contig. |
| No totals for a scan of `records` whose totals are cached | 2% of those scans |
| Classifying calls from DEFLATE tokens, without writing the text | Up to 30% on files with only GT. It gives up the CRC32, or needs one on tokens. |

## The whole run

It was not measured after these steps. By the figures above, the first wave of scans takes 250 CPU seconds on this machine, the later waves 130, small queries 100, and their
tasks and reads 150, against a target of 900. Registration reads 16 GB in about 160, so the link of the largest site, 1.6 GB at 1 Gbit/s, should limit the start.
