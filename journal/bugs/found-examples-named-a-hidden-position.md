# The examples named the first record of a dataset with `max_detail: exists`

**Found by** the tester of answers, as a lead.

**Cause.** The example region starts at the extent of the largest open dataset, whatever detail that dataset allows.

**Fix.** Such a dataset is skipped, as it is for `related_variants`.

**Test.** `test_examples_show_no_position_of_a_dataset_that_only_confirms_variants` in `test_target_details.py`.
