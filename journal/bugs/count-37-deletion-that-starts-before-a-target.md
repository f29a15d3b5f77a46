# The row of a deletion that starts before a target counted uncalled people as reference

**Found by** the tester of the fixes for evaluation, who compared rows with lookups. A panel had `A . ./.` for nine people at the first base of another dataset's deletion,
which reached into the panel's target. The row's frequency was 0.1, and the lookup's 1.0.

**Cause.** For a variant without a row in the dataset, the lines without an ALT were counted with the coverage of one base. The baseline and lookups use the whole span.

**Fix.** They are counted for each edge of coverage that a small variant can reach, and the baseline has an entry with `min_end` where the counts change.

**Cost.** One more count of such a line for each edge in the next 1,000 bases; not timed. A field of protocol 3.

**Test.** `test_row_of_a_deletion_that_reaches_into_a_target_counts_uncalled_people` in `test_overlapping_lines.py`.
