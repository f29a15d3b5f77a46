# A repeat allele can have carriers and the frequency 0

**Found by** the tester of structural variants, as a regression of absent-32. Five of six genotyped people carried `<STR20>`, and `max_carrier_frequency` listed it as rare.

**Cause.** A single-sample file of a repeat genotyper covers nothing, so its carriers are off target. The people of any dataset that covers structural variants are the denominator.

**Open.** No fix was built. With the calls on target, only carriers would be in the denominator, and a rare expansion would be filtered out as common. Undoing absent-32 makes large deletions "absent". A fix needs a class of variants for repeats, and coverage by the loci of the catalog.

**Test.** `test_frequency_of_a_repeat_allele` in `tests/known_bugs/test_wrong_counts.py`, which is expected to fail.
