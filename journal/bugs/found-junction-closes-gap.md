# One breakend closed the gap of a missing shard

**Found by** the tester of coverage; a regression. A deletion in that shard was "absent".

**Cause.** The span from which gaps follow included the bases up to the mate, in a scan and in the rows of a summary.

**Fix.** A junction extends only the extent and the read margin.

**Cost.** None.

**Test.** `test_junction_closes_no_gap` and `test_junction_is_found_beyond_the_last_record` in `test_inferred_gaps.py`.
