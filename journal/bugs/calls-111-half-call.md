# `min_dosage` 2 was "absent" beside `./1`

**Found by** an independent tester of 0.4. The missing allele can be the ALT.

**Cause.** A person had one dosage, in which a missing allele counted as reference.

**Fix.** Each person also has `max_dosage`. If only missing alleles keep somebody below `min_dosage`, a miss has the reason `related_variants`. Counts do not change.

**Cost.** 4 bytes for each carrier of a query with `min_dosage`.

**Test.** `test_half_call_may_have_a_second_allele` in `test_dosages.py`.
