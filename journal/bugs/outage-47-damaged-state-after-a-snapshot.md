# A state that was damaged just after a snapshot gave 503 beside a lost disk

**Fixed in 0.5**, as [ledger-101](ledger-101-damaged-state-beside-an-older-disk.md). **Found by** the simulation (`keys`, seed 700192), in one of 500 new seeds.

**Symptom.** Every request gave 503 with "a majority of the voters is damaged or empty" until the run ended.

| Time | Event, with three voters |
| --- | --- |
| 8.51 s | The disk of voter 0 is emptied. |
| 8.85 s | It installs a snapshot at index 512, and is ready. It has no checkpoint. |
| 8.90 s | One value of its state is damaged. |
| 9.19 s | The disk of voter 1 is emptied, and the other two lose power. |
| 9.49 s | Voter 0 has no state, and an intact log from 513 to 551. Voter 2 is intact. Its log ends at 552, but its state has returned to 507. |

**Cause.** Three rules meet.

1. After a snapshot, only the next compaction writes a checkpoint, up to a second later. The node is ready meanwhile.
   [An earlier fix](found-checkpoint-after-log-repair.md) closed the same interval after the repair of a log, and left this one.
2. `fetch_state` needs a member whose *state* reaches the start of the log. Voter 2 would apply 508 to 512 only once Raft runs.
3. Raft does not start, because `check_losses` counts a voter without a state as one whose log's end is unknown, even if that log is intact.

Voter 2 had every entry, so the refusal was needless. The fault is the product's. Only one disk was lost at a time, and the simulation's rule
for the only copy of a state covers just a checkpoint that an earlier repair has consumed. That rule is unchanged.

| Option, not built | Reason |
| --- | --- |
| Write the checkpoint before a node that installed a snapshot is ready | The likely fix. Readiness then waits for a copy of the state, and must not wait for good on a disk without room for it. The write must not overlap that of a compaction. |
| Report the end of the intact log as `lost_log_id` | It helps only if the intact voter's log is at least as long. Salvage reads that field too, and would then refuse logs that it rebuilds today. |
| Apply a log up to another member's `lost_state_log_id` before Raft starts | A second path that applies entries, and it must prove that the log holds the committed ones. |

Each changes readiness or the restart rule, and there was no time to test one before the release.

**Not tested.** `--force-new-cluster` from this state. By reading, the same interval beside an *older* disk in place of the empty one is not refused if
the third voter's log reaches the snapshot. If that voter lags, the later entries that only the first two had would be lost.

**Test.** `damaged_state_after_a_snapshot_is_repaired_beside_a_lost_disk` is expected to fail. A change of the simulation's timing can make the seed miss the interval, which is no fix.
Two attempts to reproduce it with the ledger's test cluster recovered, so the seed's trace is the only evidence.
