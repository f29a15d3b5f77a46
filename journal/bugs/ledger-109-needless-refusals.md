# Four refusals although no write was missing

**Found by** an independent tester of 0.4 (the first), and by the project's own tests and simulation.

| Trigger | Cause | Fix | Test |
| --- | --- | --- | --- |
| A kill during the first start | The state is created before the log. The next start set the empty state aside, which prevents the creation of a cluster. | An empty state without a log and without a recorded cluster is removed. | `first_start_that_was_interrupted_before_its_log_is_repeated` |
| One voter of a new cluster is cut off, and another loses its disk ([K38](simulation-empty-majority.md)) | A voter counts as empty until it has seen the new cluster. | The creator runs Raft only once every voter has seen it. The simulation no longer accepts that refusal. | `new_cluster_survives_a_lost_disk_beside_a_voter_that_was_cut_off_at_its_creation` |
| Two damaged logs after a power loss ([outage-21](outage-21-damaged-majority.md)) | The recorded end of a log was not synced. | It is [synced beside the log](../damage-beside-an-older-disk.md#the-end-of-the-log-after-a-power-loss). | `majority_with_disjoint_damage_loses_nothing_after_a_power_loss` |
| Read errors set both stores aside, and one returns ([outage-41](outage-41-read-errors-set-stores-aside.md)) | A log names one state, and the replacement had another name. | Both replacements are discarded, and the missing store is repaired as usual. The checkpoint survives a repair now, so nothing is lost with them. | `either_store_is_reinstated_while_the_other_stays_unreadable`, `test_stores_are_reinstated_when_their_read_errors_end` |

**Cost.** A new cluster serves up to 100 ms later, and not at all while a voter that answered at its creation is down. The Raft log needs two concurrent syncs for each write.
