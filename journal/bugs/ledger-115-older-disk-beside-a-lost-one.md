# An older disk beside a lost one gave 404, although the survivors could have known

**Found by** a run of every pair of disk faults on real processes, after a power loss.

**Symptom.** With the third voter down, A and B acknowledged a registration. A returned damaged or empty, and B on a copy of its directory. All three served, and gave 404 for the registration, in 10 of 14 such cases.

**Cause.** [ledger-101](ledger-101-damaged-state-beside-an-older-disk.md) relied on two proofs. A's last applied entry was in a file that is never synced, so a power loss removed it.
B's vote reveals the copy only if B has led since.

**Fix.**

1. The position that is synced with each write of the log has a copy of the last applied entry.
2. Each node stores, for each other voter, a committed entry that was durable there when it last saw that voter ready. A voter with less counts as lost.

| Option for the second | Verdict |
| --- | --- |
| Compare the process that the manifest registers with a list of the disk's processes | Finds only copies of a stopped coordinator, and needs special cases for an upgrade and for an emptied disk. |
| A count of starts | The same, without the special cases. |
| Replicate the followers' positions in the clock's entries | Changes a command, and a voter needs only what it has seen itself. |
| Store them locally, with the next write of the log | Chosen. It adds no sync, and finds a copy of a running coordinator too. |
| Also refuse if *no* disk is lost | Rejected. Directories that were copied one at a time could then not be restored together. |

**What remains.** If the third voter has been down since the copy was taken, and A keeps nothing, the disks equal those of a cluster in which B and the third crashed at that moment and A was emptied.
That cluster has lost nothing and must serve. A write in the last second before A's power loss can also be missing from its record. [ledger-117](ledger-117-evidence-of-an-older-disk.md) narrows this.

**Cost.** One lost disk beside an older copy now gives 503 even if the third voter happens to have every write, as two lost disks do. A write of the log has up to 300 bytes more.

**Tests.** `emptied_disk_beside_a_copy_that_the_third_voter_has_seen_advance_is_refused` and `lost_stores_beside_an_older_disk_are_refused_after_a_power_loss`.
