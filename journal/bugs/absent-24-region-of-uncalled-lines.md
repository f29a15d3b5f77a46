# A region of only uncalled lines was "absent"

**Found by** the tester of the fixes for coverage, as a lead. A file with a line for each base had the ALT `.` and `./.` throughout a region. Each variant in it was
inconclusive, and the region was "absent".

**Cause.** A region needed only a covered person in a file without reference blocks, whatever its lines said.

**Fix.** The bases of such a line support no "absent" of small variants for a stratum in which nobody is called on it. Hot blocks leave a region with such a row and no hit to the workers.

**Cost.** One more pass over the rows of a region without a hit.

**Tests.** `test_region_of_uncalled_lines_without_alternate_allele_is_inconclusive` in `test_implied_lines.py`, and `hot_block_keeps_a_region_without_calls_inconclusive`.
