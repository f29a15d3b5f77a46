# The rows of a region on 300 sites

## Problem

A uniform `records` query on `consortium` took 690 ms of CPU. In the profile of the whole mix, `add_baseline` was the coordinators' first function (8.2%), `add_rows` had 3.3%, and
`pack_snvs` had 4.3% of the workers. Most such queries also wrote their rows to a file and read them back.

The figures below are from one thread that evaluates, encodes, decodes and merges five regions of 50 kb over the Counts pages of all 100 genomes and 500 exomes, without withdrawals, with
link-time optimization. A region has 662,000 input rows, 4.6 MB of tracks and 62,600 merged rows. The machine ran three to four threads on each core, and equal runs differ by up to 50%,
so old and new were alternated. Every version gave the same hash of all merged counts.

## The floor

Each row is parsed once and added once, and each step or correction is decoded once. At 5 ns a row and 1 ns a byte of tracks, with 50 ns for each merged row, that is **11 ms**.

## What changed

| Step | Before | Now |
| --- | --- | --- |
| Counts of a row | A word with lanes of 7 bits. A row with 128 carriers or missing calls took the general path. | Lanes of 16 bits, in a list that rows share. A cache of 512 strings of classes finds the earlier entry, so a sixth of the rows are computed. |
| Reading a page | Each copy of `RowReader` moved its padding in two overlapping parts, and the next load stalled: a third of the loop. | `Detail` fills its word. |
| Adding rows | One loop walked a chain of entries and added lanes. | One loop finds entries, for an SNV by position and ALT, and prefetches the counts. A second adds them without an unpredictable branch. |
| Steps | Two searches of the row and two additions each, and a branch for each varint's size | One addition by position, and no branch on sizes. A correction that no row is long enough for is dropped by one comparison. |
| Row buffer | As large as the plan's estimate, which lacks the tracks | It grows up to `row_buffer_kib` while memory is free. |

CPU ms for a region, alternated three times in a quieter minute:

| | Evaluate | Encode and decode | Add rows | Add baselines | For each merged row | Total | Rows, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 23; 23; 23 | 5.8; 5.8; 5.8 | 10.8; 11.4; 11.1 | 18; 20; 19 | 2.7; 2.7; 2.6 | 61; 62; 61 | 7.3 |
| Now | 17; 16; 15 | 5.2; 4.9; 4.4 | 7.5; 7.6; 6.8 | 13; 13; 12 | 3.1; 3.1; 2.9 | 45; 44; 41 | 5.2 |
| `full`, before | 3.8; 6.0; 5.8 | | 1.2; 1.8; 1.8 | 0.6; 1.0; 1.0 | | 6.5; 10.1; 9.9 | 1.11 |
| `full`, now | 4.7; 3.2; 3.5 | | 1.4; 1.0; 1.1 | 0.8; 0.6; 0.7 | | 8.1; 5.9; 6.3 | 1.05 |

So the loops gained 30%, and **are four times their floor**. The rows for `full` are from a busier minute, without the last step below. Then `consortium` took 54, 82 and 68 ms against 70, 80 and 95.
At full size, a coordinator made 236 spill files in a run at 400 queries/s
before, and none at 1,000 queries/s afterwards.

The steps, in the order in which they were built, each from one or two pairs:

| Version | Total against the old code | Rows, MB |
| --- | --- | --- |
| Shared counts with lanes of 0 to 3 bytes, and the new steps | 89 against 84; 98 against 89 | 3.9 |
| Fixed lanes, two loops, no stall, and shared counts for indels too | 63 against 83 | 5.6 |
| Prefetching, and a cache of 512 in place of 256 | Adding rows fell from 12.6 and 13.8 to 11.1 and 7.9; the total is within the noise | 5.3 |
| The cache outlasts the edges of an exome's targets | Within the noise | 5.2 |
| Cursors, coverages and tracks are prefetched for 16 datasets at a time | 45, 44 and 41 against 49, 47 and 43 without it | 5.2 |

**The cost.** A row whose classes do not repeat has 22 bytes in place of 10, and so has every row of a query with `people`. Both generators repeat classes more than a cohort in which nearly
every line has its own number of missing calls. No such real cohort was at hand to measure. The cache belongs to one task, so it gains nothing from the generators' period.

The model tests of `fedvar-formats` still passed when the cache was never cleared at the edge of a target, so `shared_counts_equal_those_of_each_row` now tests that.

## What failed, or was not built

- **Lanes of variable size** had the fewest bytes, but their decoding made adding rows slower than before (21 against 14 ms). We had counted cycles for a core with warm caches. Here a
  merge returns to each of 600 datasets twelve times, and finds none in a cache: most samples are on the first load of a record, of its counts or of a track.
- **A table of 8,192 positions**, for half as many returns, gained nothing measurable, and its merged rows cost more.
- **Summing rows or tracks at the workers.** Each step must still be decoded once, and the sums would be encoded and decoded again. The 100 genomes, with 94% of the rows, are spread over
  40 sites. [worker-merge.md](worker-merge.md) measured that design for rows, without a gain. Not built again.
- **Reading KeyCounts pages beside the resident keys.** For one period, in MB:

  | | Counts: rows + tracks | KeyCounts | A KeyCounts page spans |
  | --- | --- | --- | --- |
  | 65 joint-called genomes | 10.4 + 2.0 | 4.1 | about 90 kb |
  | 35 genomes of gVCFs | 2.8 + 7.3 | 5.2 | about 60 kb |
  | 500 exomes | 0.8 + 1.1 | 1.6 | many genes |

  That is 45% of the bytes. But a checksum covers a whole page, so a region of 50 kb would read 2.2 to 2.8 times its own part, or about as much as now, and exomes would read more. Unpacking such pages was also 45% of the
  workers' time with `resident: counts` ([consortium.md](consortium.md)). It does not pay. Not built.

## What stands in the way

- **Tracks** are nearly half of the bytes and over a quarter of the time. Most of their steps follow from the rows, and their corrections matter only to the few rows that span several bases. Counts pages with only the
  residual steps, and the corrections in a section of their own, would probably remove most of that. It changes the format, and every reader of tracks.
- **Up to half of `add_baseline` is not decoding**, but the cost of each run between two edges of an exome's targets: its coverage, its sums and its cursors, all in cold memory.
- **Page faults** were 3.6% of the coordinators at 1,000 queries/s. Replies are still copied once when they are decoded, and no buffer is reused.
