# A checkpoint filled a disk that had less room than the state

**Found by** an independent tester of 0.4.

**Symptom.** With a state of 30 MiB, 22 MiB free and a minimum of 16, a rolling restart made the cluster unavailable. Each coordinator filled its disk with a
checkpoint, failed a write of its log, reopened its stores and began again.

**Cause.** No copy of the state looked at the free space, and a failed one was repeated at once. The copy for a purge of the history had the same fault.

**Fix.** [Every copy checks the free space before each page](../disk-space.md), and is abandoned above the minimum. The next attempt waits twenty times as long as this one took, or until 64 MiB more are free.
The status warns meanwhile. In the tester's case, all 138 queries after the restart are accepted.

**Cost.** Without a new checkpoint the log is not purged, and an erasure waits, until the operator adds space.

**Test.** `test_checkpoint_that_does_not_fit_is_postponed`.
