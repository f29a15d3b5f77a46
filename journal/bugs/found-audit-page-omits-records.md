# An audit page lacked records and named no gap

**Found by** the tester of the core, from a lead of the second tester of the result store.

**Symptom.** At a follower that received no calls for some seconds, a page lacked events and released queries.

**Cause.** A holder archived and rewrote a segment during the search. The check for that read the follower's stale manifest.

**Fix.** The page passes a barrier after its last segment, then checks all searched segments, and starts again if one has changed.
A check at the holder would save the barrier, but holders of 0.2 would not make it.

**Cost.** One more barrier for each page.

**Test.** `page_of_a_lagging_node_has_the_records_that_were_archived_during_its_search`.
