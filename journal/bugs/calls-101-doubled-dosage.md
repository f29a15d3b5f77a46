# `min_dosage` with `people` doubled every dosage

**Found by** an independent tester of 0.4. Heterozygous carriers counted as biallelic if somebody in the dataset had an unknown value in a column of `people`.

**Cause.** The worker evaluates a second time for the people whose values are unknown. It appended that answer's dosages to the first, and the people of the first group were in both.

**Fix.** `RegionAnswer::undecided` keeps the whole second answer apart, and its dosages are restricted to its own group. `count_people` reduces it to one number after all parts were added. `RegionAnswer::append` destructures the answer, so a new field does not compile until it has a rule.

**Test.** `test_people_with_unknown_values_do_not_double_dosages` in `test_dosages.py`.
