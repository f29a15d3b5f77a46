# watches-113: a withdrawal gave a false event for a hit without a count

**Found by** an independent tester of 0.5. In a summary with sites-only files, the withdrawal of any file's owner gave `uncounted_hit` to every watch with such a hit there.

**Cause.** Until the new summary is registered, the dataset hides all evidence without genotypes. The watches stored that version as "no hit", and the next as a first hit.

**Fix.** While a dataset hides such evidence, its stored uncounted and possible hits stay.

**Cost.** If the withdrawn person had the only such hit, and the same release adds another, no event follows. The watch has the error `unseen_withdrawal` instead ([watches-116](watches-116-change-that-adds-nobody.md)).

**Test.** `test_hit_that_a_withdrawal_hides_for_a_time_gives_no_event`.
