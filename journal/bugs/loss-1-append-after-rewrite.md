# An append after a rewrite damaged every copy of a segment

**Found by** the tester of the result store and the tester with the history checker.

**Symptom.** After a release, a cancellation, an erasure or a repair, and one more query at the same coordinator, every other
result of the segment gave 503 (`cannot decode Vec<ErasedRange>`), at the latest after a restart.

**Cause.** The ledger seals such a segment, but its writer learned that only when its next commit was rejected. By then every
holder had written the batch, at the old offset, into its rewritten file. The list of erased ranges at the end of that file
then had trailing bytes. In a repaired copy, whose data is as long as the segment, the batch replaced the list.

**Fix.**

- A holder refuses an append to a rewritten copy. This alone is sufficient among upgraded nodes.
- A writer sends no batch to a segment that its manifest has sealed. This alone would race with the seal, but it protects holders
  of version 0.2 during a rolling upgrade unless the writer's manifest lags.
- A reader decodes only the first frame after the data, and only if it has the list's kind. A stray batch starts at or after the
  committed length, so it never overwrote a kept frame. The copy counts as damaged and is written again without the stray bytes.

**Failed attempt.** The first script for the fixture sent the erasure to the coordinator that wrote the segment, and did not
produce both kinds of damage. The erasure's own audit event is an append, which ends the segment before its rewrite.

**Cost.** One lookup in the manifest for each batch, and one rewrite of each copy that 0.2 damaged. The format is unchanged.

**Tests.** `rewrites.rs` of `fedvar-results`, `rewritten_copy_refuses_appends`, and
`test_segments_with_appends_after_a_rewrite_open_whole`, on directories that the released 0.2 damaged in both ways.
