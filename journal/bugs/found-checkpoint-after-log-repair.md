# A repaired log had no checkpoint for a second

**Found by** the simulation (`removals`, seed 38).

**Symptom.** One voter's log was damaged and repaired, and its state was damaged 0.7 s later. A second voter's disk was emptied, and
the third one's state was damaged. The cluster gave 503 for good.

**Cause.** The repair drops the applied entries from the log, and the checkpoint was renewed only by the next compaction. The voter
was ready in between, although its checkpoint and log could not rebuild its state. It then counted as a second lost disk.

**Fix.** The repair renews the checkpoint before it replaces the log.

**Cost.** One copy of the state at a start with a damaged log. After a snapshot or the loss of a whole log, the second remains.

**Test.** `majority_whose_states_are_damaged_just_after_the_repair_of_its_logs_loses_nothing`.
