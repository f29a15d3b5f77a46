# watches-113: a withdrawal gave a false event for a hit without a count

**Found by** an independent tester of 0.5. In a summary with sites-only files, the withdrawal of any file's owner gave `uncounted_hit` to every watch with such a hit there.

**Cause.** Until the new summary is registered, the dataset hides all evidence without genotypes. The watches stored that version as "no hit", and the next as a first hit.

**Fix.** While a dataset hides such evidence, its stored uncounted and possible hits stay.

**Cost.** If the withdrawn person had the only such hit, and the same release adds another, no event follows. A dataset's later uncounted hits never give one.

**Not changed.** A watch that is created while a file is missing gives an event when that file returns, because the report of the changed file is a new version of the dataset.
The owner's query was partial before, and now shows those carriers. Telling that version from a registration would need another field in the catalog, and a wrong guess would hide a carrier.

**Test.** `test_hit_that_a_withdrawal_hides_for_a_time_gives_no_event`.
