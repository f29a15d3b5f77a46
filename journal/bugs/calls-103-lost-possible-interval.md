# A hot block lost a possible interval

**Found by** an independent tester of 0.4. A region that was inconclusive turned "absent" after five queries.

**Cause.** The load reads the records that start before the block in a selection of their own, and copied only some fields of that answer. Possible intervals were not among them.

**Fix.** `RegionAnswer::add_earlier_evidence` destructures the answer, and has a rule for every field.

**Test.** `test_hot_block_keeps_a_possible_interval_that_starts_before_it` in `test_cached_answers.py`.
