# A row that starts before its region counts uncalled people as reference

**Found by** the developer of count-27, and by the tester of structural variants, who compared rows with lookups.

**Cause.** A region's task reads only the lines without an ALT that overlap the region, and a deletion takes those at its first base.

**Open.** No fix was built. It needs a second read at the first base of each such row, as `early_positions` has for blocks. The variant's own query is right.

**Test.** `test_row_that_starts_before_its_region_at_an_uncalled_base` in `tests/known_bugs/test_wrong_counts.py`, which is expected to fail.
