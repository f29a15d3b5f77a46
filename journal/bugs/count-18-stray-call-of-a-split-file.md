# The only indel in files of SNVs had frequency 1

**Found by** the tester of the fixes for coverage, as a lead. `max_carrier_frequency` then left the variant out, and its region was "absent".

**Cause.** A call of the type that a split file lacks [is on target](found-calls-of-the-other-type.md). If no file covers that type and non-carriers have no line,
the carriers were the whole denominator.

**Fix.** Such a call is off target unless somebody in the dataset is covered for the variant, or is called on its lines without carrying it.

**Cost.** Those rows are counted twice. The frequency is `null` if all people of array files carry their only indel.

**Test.** `test_only_indel_of_files_of_snvs_is_off_target` in `test_denominators.py`.
