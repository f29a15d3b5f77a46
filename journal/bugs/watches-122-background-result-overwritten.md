# watches-122: the result of a long query was overwritten, which lost a later event

**Found by** an independent tester of 0.5. It came with the fix of [watches-117](watches-117-long-evaluation-delays-others.md), so no release had it.

**Symptom.** A watch's query took over 3 s, and another dataset of that site changed meanwhile. A fall that the query had counted was forgotten, so a later new carrier gave no event and no error. A rise was reported twice.

**Cause.** One evaluation recorded the background result in its pending transaction, and then evaluated the watch for the second change. That read the committed counts, and wrote the old ones of the unchanged datasets over the result.

**Fix.** A result is recorded only after the pending changes of its watches are committed. That check is in `record_result`, so it also covers a batch that is halved and then due again.

**Test.** `test_result_of_a_long_evaluation_outlasts_a_change_of_another_dataset`.
