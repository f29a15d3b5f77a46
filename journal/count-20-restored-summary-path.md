# Another cohort's summary at a restored dataset's path counted twice

**Found by** the tester of the catalog, as a lead. After a restore, B's summary was copied to the path of A's, and A was registered again. B's people counted twice.

**Cause.** A restored dataset has no people, so a summary with the same path and equal file identities counted as the same files, and was not compared with other restored datasets.

**Fix.** A summary continues the previous one only if it has the same head, or one of its people.

**Cost.** If two restored datasets have equal file identities, an updated summary of one is refused until either is registered again unchanged. The error says so.

**Test.** `test_restored_datasets_with_equal_file_identities_are_registered_again`.
