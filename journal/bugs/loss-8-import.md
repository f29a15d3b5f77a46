# Replacements during the import from 0.1 lost results

**Found by** the tester of the operator's tools, and the tester who followed its leads.

**Symptom.** After `coordinator replace`, or after the disks were emptied in turn, queries with many rows gave 404.

**Cause.** Until their import, those rows are in the chunk stores of 0.1. Removal, `/readyz` and the status counted only segments.

**Fix.** A removal demotes the member, and waits up to 30 s for the end of the import before it fails with that reason. During the
import, a coordinator without a chunk store is not ready, and `under_replicated_segment_count` is at least 1 while any member is
unready or unreachable. The import logs each query whose rows no member has.

**Option.** Refusing before the demotion would trap a sole voter whose import waits for free space. As a non-voter, it still
serves its chunks, and the new voter stores the segments.

**Cost.** A new or emptied coordinator fails `/readyz` until the import ends. It serves requests meanwhile.

**Found by the tester of this fix.** An older copy of a 0.1 directory has a chunk store, and counted as ready. It lacks the newest rows, so a coordinator
is now unready while it lacks those of the newest query that is not imported
(`older_directory_of_version_1_is_not_ready_before_the_import_of_the_rows_that_it_lacks`). Only 100,000 queries are searched for one with rows;
a check of all would keep every coordinator unready for minutes after an ordinary upgrade.

**Test.** `coordinator_is_replaced_only_after_the_import_of_its_chunks`.
