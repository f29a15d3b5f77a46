# A row's frequency changes once its hot block is built

**Found by** the tester of count-27. A dataset has per-file summaries, one of them of a gVCF. A line with the ALT `.`, no call and a REF of several bases
crosses a multiple of 32,768, and another dataset has an SNV in that REF, after the boundary. A repeated `records` query gave the frequency 0.5 four times, and then 0.25.

**Likely cause**, from reading the code. `merge_files` drops the lines that start before the selection's `min_position`, so the uncalled people count as reference.
The boundaries between the tasks of a region may have the same effect, which was not tested.

**Open.** No fix was tried, for lack of time. For rows, the plan would have to read and merge those earlier lines too. The variant's own query and a dataset summary are right.

**Test.** `test_row_inside_an_uncalled_line_across_the_start_of_a_hot_block` in `tests/known_bugs/test_wrong_counts.py`, which is expected to fail.
