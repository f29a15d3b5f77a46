# Resident keys took a female's call on Y as a witness

**Found by** an independent tester of 0.4. With `sex_column`, a variant on Y that only females had called was "absent" from a summary with resident keys, and inconclusive from the files.

**Cause.** The counts beside the keys know no sex. Two shortcuts had their own lists of what makes stored counts unusable, and the one for keys lacked ploidies.

**Fix.** Both use `Evaluator::uses_stored_people`. Keys still decide a hit, which does not depend on sex.

**Cost.** A miss on X or Y of a dataset with `sex_column` reads the block if the variant has a key.

**Test.** `test_female_call_on_y_is_no_witness_in_resident_keys` in `test_cached_answers.py`.
