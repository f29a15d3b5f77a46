# A call of the other small type had frequency 0

**Found by** the tester of coverage; a regression. It affected the only indel of array files, and the SNV of a mixed site in an indel file with one long deletion.

**Cause.** A file that was split by type does not cover the other type, so its calls of that type were off target.

**Fix.** They are on target wherever the file covers its own type, unless the declared types exclude them.
Letting declared types override the split would have made an indel "absent" beside a missing indel file.

**Cost.** If no file covers that type and non-carriers have no line, the carriers were the dataset's whole denominator, until [a later fix](count-18-stray-call-of-a-split-file.md).

**Test.** `test_only_indel_of_array_files_has_a_frequency` and `test_snv_of_a_mixed_site_in_an_indel_file_has_a_frequency` in `test_inferred_gaps.py`.
