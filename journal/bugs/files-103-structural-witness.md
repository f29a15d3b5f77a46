# Structural variants were absent without a witness

**Found by** an independent tester of 0.4. A read-depth caller covered a deletion of 60 bases, one spelled deletion made 20 files cover every CNV, and a call at POS covered 191 kb.

**Cause.** A class had no lengths, was the union over all files and was inherited, and only POS needed a call.

**Fix.** A call set of only `cnv` stores half of its shortest call, if it has 30 calls or FORMAT/CN; with fewer calls the limit is at most 1,000 bases, because one long call shows no resolution. Spelled indels give a class only with a declaring header or if most files have one for each of their people, or 100, and that is never inherited. A witness is called at half of the covered bases: the tracks decide by their mean and their maximum, and only otherwise are people read.

**What failed.** Counting files alone: a review showed that one joint file with one long deletion is "most files".

**Limit.** These rules change the verdict only. The counts of such a miss are still those at POS.

**Test.** `test_copy_number_calls.py`, `test_one_long_deletion_gives_no_structural_coverage` and `test_joint_file_needs_a_long_deletion_for_each_person`.

**A second case.** Another tester showed that only `max_length` bounded the length that a caller must resolve. The bound is now the least of that, the one from `min_reciprocal_overlap`, and the distance from `min_position` to `max_end`. `test_read_depth_caller_covers_no_deletion_below_its_bins` has each, beside its absent control.
