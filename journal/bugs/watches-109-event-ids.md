# watches-109: after a restore, new events took the IDs of delivered ones

**Found by** an independent tester of 0.4.

**Symptom.** A receiver that remembers IDs dropped the first events after a restore, and a cursor skipped them.

**Cause.** An event's number was its owner's counter, which a restore sets back.

**Fix.** The number is at least 1,000 times the time in milliseconds. The counter still orders the events if a clock steps back.
Raising the counters in the restore would have missed a recovery with `--force-new-cluster`, and older disks.

**Test.** `test_event_after_a_restore_follows_the_cursor_of_a_lost_one`.
