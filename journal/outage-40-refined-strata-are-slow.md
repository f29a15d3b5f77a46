# Open: one truncated genome slows the queries of a summary of 0.2

**Found by** the tester of summaries; a regression of [refined strata](count-21-refined-strata.md). The summary had 5,002 people and 33,000 variants on 10 Mb, and one genome lacked the last 1.5 Mb.

| Query of the contig, with a warm cache | Whole genome | Truncated genome |
| --- | --- | --- |
| `records`, limit 100 | 0.031 s | 1.04 s |
| `count` with `max_carrier_frequency` | 0.042 s | 1.08 s |
| `exists` of indels, without a hit | 0.015 s | 1.09 s |

In a similar dataset, 1,000 lookups read 11 MB in place of 0.35 MB. The time should grow with variants times carriers; no larger size was measured.
By the code, a current summary has the same cost if a withdrawal in only the sheet divides a stratum. Updating the summary ends both.

**Cause.** `overlaps_task` selects the refined strata for a whole task if one base overlaps. `Block::refine_strata` then encodes each carrier of each selected row again, before the filter and the limit apply.

**Options.** None was attempted. Splitting a task at the refinement's intervals must merge answers from two sets of strata. Filtering before refining can drop the lines
on which another variant's coverage depends. Undoing the refinement would bring back wrong counts.

**Test.** `test_truncated_genome_does_not_multiply_reads` in `tests/known_bugs` compares the bytes read.
