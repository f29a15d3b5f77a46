# Another cohort's summary at a restored dataset's path counted twice

**Found by** the tester of the catalog, as a lead. After a restore, B's summary was copied to the path of A's, and A was registered again. B's people counted twice.

**Cause.** A restored dataset has no people, so a summary with the same path and equal file identities counted as the same files, and was not compared with other restored datasets.

**Fix.** A summary continues the previous one only if it has the same head, or one of its people.

**Cost.** If two restored datasets have equal file identities, a summary of one that gains a person, or is written to a new directory, is refused until either is registered again unchanged. The error says so.

**Test.** `test_restored_datasets_with_equal_file_identities_are_registered_again`.

## Two restored cohorts blocked each other's withdrawals

**Found by** the tester of summaries; a regression. Summaries of 0.2 have no file identities, so equal relative paths sufficed for that refusal.

**Fix.** A version lists the head digests of the earlier ones that knew all its people, and continues each of them.

**Test.** `test_restored_datasets_with_equal_file_identities_accept_updated_summaries`.
