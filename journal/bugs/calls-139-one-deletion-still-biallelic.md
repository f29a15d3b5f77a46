# Two more forms of one heterozygous deletion meet `min_dosage` 2 (open)

**Found by** an independent tester of the fixes of [calls-134](calls-134-one-deletion-as-two-alleles.md). 0.4 has both. Each gives a false carrier, and no wrong "absent".

| Form | Cause, from reading | What a fix needs |
| --- | --- | --- |
| Three or more adjacent segments | `sum_separate_calls` skips the middle one, and adds the first and the third, which are apart. | Joining the segments first. A further call can then lower the sum, so a person who has reached the dosage must keep their calls until the last task. |
| Two callers' files, with `0\|1` and `1\|0` and no PS | `Call::get_phase` tells files apart only by their profiles, which the callers share. | The call set in a call's phase. Requiring PS would drop the real pairs of a file that is phased without it. |

No fix was attempted. Both change what tasks exchange and the model of `feature_pairs`, and each earlier change of this sum caused a regression that only a new tester found.

**Test.** `test_one_heterozygous_deletion_is_not_biallelic` is expected to fail.
