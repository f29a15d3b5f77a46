# A lost disk beside an older copy still gave 404

**Found by** the [84 pairs of disk faults](../check-of-recovery.md#two-faulty-disks), of which five failed, and by a variant of them without pauses.

**Symptom.** With the third voter C down, A and B acknowledged a registration and some queries. After a power loss, A was damaged or empty, and B ran on a copy of its directory. All three served, and gave 404.

[ledger-115](ledger-115-older-disk-beside-a-lost-one.md) had called all five unfixable. Only one is. The others had four causes:

| Cause | Fix | Test |
| --- | --- | --- |
| A's record of its position had one copy, which a fault in every file always hit. | It has two, 4 KiB apart, under the same sync. | `position_outlasts_one_damaged_sector` |
| Its directory was never synced, so a power loss removed the file. The second copy alone therefore changed none of the five, and a listing showed the file at one of three voters. | It is synced when the file is opened. | `test_coordinator_syncs_the_name_of_its_position_before_the_first_position` |
| Unknown IDs gave 410 up to the ledger's time, but the older disk had set that time back. | The bound is the time that the ledger would have without a pause since the epoch's last checkpoint. | `emptied_disk_beside_a_whole_copy_of_a_running_voter_gives_410` |
| C noted B's progress only once B was ready, and stored it up to a second later. If C stopped right after B's restart, a copy of the *stopped* B passed too, in 2 of 3 runs. | A restarting voter stores its restart bound at itself and then at the others, before it runs Raft. A disk without that bound and without a later entry is a copy. | `emptied_disk_beside_a_copy_of_a_stopped_voter_is_refused` |

83 of the 84 cases now pass, and 9 of 9 runs of the variant. No case gives 404 for a query.

| Option for the last cause | Verdict |
| --- | --- |
| Store B's progress at once | Shortens the period to one ping, and does not end it. |
| A count of starts | An emptied disk begins again at 0, and a voter that missed this would take it for a copy for good. |
| The restart's log ID | Chosen. Any later entry makes the record irrelevant. |
| Wait until every voter has stored it | A slow, full or unreachable disk would keep the other two from forming a quorum. The restart waits 0.5 s for each voter that has answered it. |

## The case that has no fix

B's directory is copied while B runs, which the manual advises against, and C stops at that instant. A and B go on, and A is then emptied. Compare these histories:

| | At time *t* | Later | Disks at the start |
| --- | --- | --- | --- |
| 1 | B is copied, and C stops. | A and B acknowledge a registration. A is emptied, and B returns to the copy. | A empty, B and C as at *t* |
| 2 | All three lose power. | A is emptied. | A empty, B and C as at *t* |

The disks are equal byte for byte, whatever the protocol writes, because all that followed *t* went to the two disks that lost it. The second history has one faulty disk and has lost nothing. It must serve, the simulation requires that,
and a dataset that was never registered gives 404 there. So every rule that refuses the first history also stops a cluster after a power loss with one failed disk.
Queries differ, because their IDs have a time, and nobody holds an ID of that period in the second history.

| Other evidence | Why it is no fix |
| --- | --- |
| A worker that has seen the later catalog | The same power loss can stop the workers. |
| The inode or the birth time of B's files | A snapshot of a volume keeps both. And restoring a directory is the remedy for two lost disks, so a copy must be accepted. |
| Refuse whenever A is damaged beyond its record, until the operator empties it | The emptied disk then gives the same 404, after an outage that one failed disk need not cause. |

The same holds if A is damaged in both copies of its record. If A is only damaged, its record can lack the last second's changes. A copy of a stopped B passes only if C could not store B's restart:
C was cut from B, or its disk was full or took over 0.5 s, and it then stopped before it had seen B ready.

**Cost.** A restart takes one more sync at each voter, and at most 0.5 s more. Each sync of the log writes one more sector. After a lost disk and an outage of all voters, an ID that never existed gives 410 in place of 404, if its time is within that outage's length of the restart.
