# A dataset with `trust_index` ignored `min_dosage`

**Found by** an independent tester of 0.4. One heterozygous carrier there made `min_dosage` 2 "present".

**Cause.** Such a dataset adds no counts to a region, so its task was an existence test, which stops at the first carrier.

**Fix.** With `min_dosage` above 1, every task is a count. The dataset still shows only whether it has a hit.

**Test.** `test_trusted_index_needs_the_dosage_for_a_hit` in `test_uncounted_hits.py`.
