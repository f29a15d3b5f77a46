# Python raised KeyError in an export, and lost a partial result in a pool

**Found** by an independent tester of 0.4. Both hid the answer behind an unrelated exception.

**Cause.** The join of exports needed the dataset lists that `site_detail` omits. A result held its connection pools, which cannot be pickled.

**Fix.** One part keeps its own metadata. A pickled result has no transport. The first fix kept one without its pools, and its tester found the bearer token in saved results.

**Test.** `tests/clients/test_lost_input.py`.
