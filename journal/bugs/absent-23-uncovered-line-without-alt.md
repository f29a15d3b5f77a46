# `0/0` on a line without an ALT counted outside its file's coverage

**Found by** the tester of the fixes for coverage, as a lead. The only covered person was missing at a base. A panel file had `0/0` on a line with the ALT `.` there,
outside its targets, and every SNV and indel at that base was "absent".

**Cause.** The line counted for all its people once anybody in the dataset was covered.

**Fix.** Its call counts only if its own file covers the variant. Lookups, combinations and regions share `remove_uncovered_call`.

**Cost.** A person whom another file covers is missing there instead of unlisted, because the merged call does not tell whether that file has `./.` too.

**Test.** `test_line_without_alternate_allele_is_no_call_outside_the_targets_of_its_file` in `test_implied_lines.py`.
