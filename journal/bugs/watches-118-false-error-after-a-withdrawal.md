# A withdrawal alone gives a watch a false error

**Found by** an independent tester of the fixes of [watches-116](watches-116-change-that-adds-nobody.md). With a file for each person, one changed cell of `withdrawn` gives each watch with `people` and a hit
the error `unseen_withdrawal` for a week, and can give a false `possible_hit`. Joint files do not. After a restore, an unchanged registration with an old withdrawal gives that error too.

**Cause.** The commit of a withdrawal erases the file's contigs, and keeps the dataset's contigs and call sets. The validation derives those again without that file, so `derive_lineage` found them unequal. A file that
left the manifest with its person also changed the numbers of people. A backup has neither the digest of the values nor the withdrawals.

**Fix.** `lineage.rs` compares what can add a hit: the settings, the entries of the files with records, the counted people and the sheet's values. It ignores what follows from those.

**Test.** `test_withdrawal_of_a_whole_file_gives_an_error_only_beside_another_change`, in which an added person or a replaced file must still give the error.

## After a restore

| Cause | Fix |
| --- | --- |
| The backup dropped the digest of the sheet's values, so every sheet looked changed. | It stays. It covers a part of what the digest of the whole sheet covers, which the backup has in exactly the same cases. |
| Every old withdrawal looked new, because the backup has only their number. | A sheet's withdrawals are committed, and counted, before the validation. Only those of a summary can be new in it, and they are compared with the registered version's. |
| The counted people were compared by their pseudonyms. | A restored dataset is compared by the counted columns of its files. |

Comparing the numbers of withdrawals was rejected: a summary can reinstate one person and withdraw another.

A dataset that 0.4 registered has no digest of its values, so its first withdrawal still gives the error. The service cannot tell there that nothing else has changed.

**Test.** `test_registration_after_a_restore_gives_an_error_only_for_a_new_withdrawal_beside_new_data`. Four of its five cases fail without the fix, and the fifth requires the error.
