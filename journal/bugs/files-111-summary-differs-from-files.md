# A summary differed from its files

**Found by** an independent tester of 0.4. It lost a called person in a pseudoautosomal region, gave "absent" under `--call-set-classes`, and, from 0.3, lost the hits of `chr02` beside `chr2`.

**Cause.** The records that move from Y had the file number of those on X, so a missing call overrode a call. Gaps depended on the inferred classes, before any declaration. Two stored keys collided once their zeros were dropped.

**Fix.** Moved records have their own number. A summary marks every contig without small variants. A contig with two stored spellings fails its tasks with the cause, so the site is incomplete until the summary is rebuilt; merging two entries of pages would need a second reader for one outdated case.

**Test.** `test_call_on_x_counts_beside_an_uncalled_block_on_y`, `test_declared_classes_give_a_summary_no_more_coverage_than_its_files` and `test_contig_with_two_spellings_in_a_summary_of_0_3_is_not_answered_from_one`.
