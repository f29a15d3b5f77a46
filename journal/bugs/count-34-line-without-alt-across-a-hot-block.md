# A row's frequency changes once its hot block is built

**Found by** the tester of count-27. A dataset has per-file summaries, one of them of a gVCF. A line with the ALT `.`, no call and a REF of several bases
crosses a multiple of 32,768, and another dataset has an SNV in that REF, after the boundary. A repeated `records` query gave the frequency 0.5 four times, and then 0.25.

**Cause.** `merge_files` dropped the lines that start before the selection's `min_position`, so the uncalled people counted as reference. That applied to every task but the first of a region,
and to every region but the first of a list. A list of regions inside one such line was also "absent".

**Fix.** It keeps the lines without an ALT that overlap the selection. They are on the pages that it reads anyway.

**Cost.** No further read. A task merges the earlier lines without an ALT too; the time was not measured.

**Tests.** `test_row_inside_an_uncalled_line_across_the_start_of_a_hot_block` and `test_uncalled_line_that_starts_in_an_earlier_region` in `test_region_start.py`.
