# A withdrawal alone gives a watch a false error (open)

**Found by** an independent tester of the fixes of [watches-116](watches-116-change-that-adds-nobody.md). With a file for each person, one changed cell of `withdrawn` gives each watch with `people` and a hit
the error `unseen_withdrawal` for a week, and can give a false `possible_hit`. Joint files do not. After a restore, an unchanged registration with an old withdrawal gives that error too.

**Cause.** `derive_lineage` finds the validated dataset unequal to the active one once a whole file is withdrawn. The field was not traced. A backup has neither the digest of the values nor the withdrawals.

**Not fixed,** for lack of time. The rule stays, because without it a new carrier beside a withdrawal was missed silently.

**Test.** `test_withdrawal_of_a_whole_file_gives_no_error` is expected to fail.
