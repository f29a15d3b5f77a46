# A row that starts before its region counts uncalled people as reference

**Found by** the developer of count-27, and by the tester of structural variants, who compared rows with lookups.

**Cause.** A region's task reads only the lines without an ALT that overlap the region, and a deletion takes those at its first base.

**Fix.** Rows have a left margin of 1,000 bases, which exceeds the REF of every small variant, and the baseline includes the lines without an ALT there. The margin is part of the region's read.
If a cached window or a shard lacks it, the worker answers the margin separately.

**Options.** A second pass with `early_positions` would read every dataset twice for any region that starts inside a deletion, because the coordinator does not know which datasets have such lines.

**Cost.** A `records` query whose filter can keep a small variant decodes 1,000 more bases for each region.

**Test.** `test_row_that_starts_before_its_region_at_an_uncalled_base` in `test_region_start.py`.
