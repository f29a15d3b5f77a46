# A restored dataset accepted the summary of another dataset

Found by the tester of the catalog. One cohort vanished, and the other counted twice.

**Cause.** Without the people, equal relative paths counted as the same files.

**Fix.** Another `summary_path` needs `--replace`, and its files are compared with the other datasets as new ones.

**Cost.** After a restore, a summary at a new path needs `--replace` or an unchanged registration first.

**Test.** `test_restored_datasets_with_equal_file_identities_are_registered_again`.
