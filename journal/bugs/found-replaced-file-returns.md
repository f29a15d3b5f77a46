# A replaced segment file came back or stayed

**Found by** the tester of the core.

| Symptom | Cause | Fix |
| --- | --- | --- |
| After a repair and a power loss, the damaged file was back and the repaired one gone. | The removal was not synced, and the start kept the higher revision. A repair resets the revision. | Removals are synced. The start deletes one of two files only after it has verified the other, and otherwise quarantines it. |
| Erased rows stayed on disk at a `pending_rewrite_segment_count` of 0. | A failed removal of the replaced file was never repeated. | It is repeated, and the rewrite is not reported before it succeeds. |

**Cost.** One sync of the directory for each removed file.

**Tests.** `start_keeps_a_repaired_file_beside_a_damaged_one_of_a_higher_revision` and `erasure_is_pending_until_the_replaced_file_is_removed`.

## The files of a failed rewrite kept erased rows

**Found by** the tester of this fix.

**Symptom.** Syncs and removals failed for 3 s during a rewrite. After a later erasure, `partial-*` files or an untracked rewritten
file still had the site's rows, at a `pending_rewrite_segment_count` of 0.

**Cause.** A failed rewrite tried once to remove its file, and only under the name that it had before the rename.

**Fix.** Both names become obsolete files, unless one is that of the current copy. Their removal is repeated, and no rewrite of the
segment begins before it succeeds. A voter that the segment does not list keeps the erasure pending too. After a failed quarantine,
the damaged file stays the current copy, and the repair is repeated. These last two cases have no test.

**Test.** `erasure_removes_the_files_of_a_failed_rewrite`.
