# One truncated genome slowed the queries of a summary of 0.2

**Found by** the tester of summaries; a regression of [refined strata](count-21-refined-strata.md). The summary had 5,002 people and 33,000 variants on 10 Mb, and one genome lacked the last 1.5 Mb.

| Query of the contig, with a warm cache | Whole genome | Truncated genome |
| --- | --- | --- |
| `records`, limit 100 | 0.031 s | 1.04 s |
| `count` with `max_carrier_frequency` | 0.042 s | 1.08 s |
| `exists` of indels, without a hit | 0.015 s | 1.09 s |

In a similar dataset, 1,000 lookups read 11 MB in place of 0.35 MB. The time should grow with variants times carriers; no larger size was measured.
By the code, a current summary has the same cost if a withdrawal in only the sheet divides a stratum. Updating the summary ends both.

**Cause.** `overlaps_task` selects the refined strata for a whole task if one base overlaps. `Block::refine_strata` then visited each person of each row, also those with a reference call.

**Fix.** It divides a bitmap with masks, and a remainder by subtraction. An existence test or a count without a hit ends with the stored strata if those show genotypes.
With 3,004 people on 10 Mb, rows and filtered counts fell from 0.36 s to 0.085 s, and the existence test from 0.45 s to 0.017 s. The first 8 Mb, which need no refinement, take 0.04 s and 0.017 s.

**Cost.** Rows and lists of variants that touch such an interval still read Calls pages, as every query does after a withdrawal in only the sheet. Splitting a task would have to merge the tracks of two sets of strata.

**Tests.** `test_truncated_genome_does_not_multiply_reads` and `test_rows_beside_a_truncated_genome_equal_those_of_the_files` in `tests/upgrade`.
