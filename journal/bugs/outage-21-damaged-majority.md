# A majority that was damaged in different blocks gave 503

**Found by** the tester who reproduced the known issues.

**Symptom.** The third voter was down during some writes. The other two each got a flipped bit in the log and in the state, at different
offsets. Every request then gave 503, although each entry was intact at one of them.

**Cause.** fjall's recovery ends at the first damaged batch, so the whole log was set aside.

**Fix.** A coordinator that loses its log saves the entries of the journal batches whose checksums hold, and those of the flushed tables,
in `ledger/damaged-entries`. If every voter has answered and the restart rule refuses, it fetches those of all damaged members. It appends
them to its own log or checkpoint only if they reach the recorded end of the longest lost log without a gap. The restart rule is unchanged, and decides.

A journal also holds entries that Raft has truncated, so consecutive indexes prove nothing. An entry follows another only if both have
one leader, or if one log held both with no lost write between them. Two different entries with one ID end the attempt.

| Option, rejected by argument | Reason |
| --- | --- |
| Read the journal after the store has failed to open | fjall has then truncated it at a zeroed block. |
| Take the highest term at each index | An uncommitted entry could replace a lost entry of a later leader. |
| A log format of our own | It needs a migration, and does not help existing directories. |

**Still 503.** An entry that is damaged in every log; a power loss, after which the end of a lost log is unknown; a change of leader
whose two entries no log holds together; and flushed entries between two damaged blocks, or in tables whose metadata is damaged, if no
other damaged log has them.

**Cost.** Each start reads the log's journals once more, and holds their data in memory until the stores are open. The reader depends
on fjall's journal format, which its test checks against fjall's own output. Version 0.2 contributes no entries.

**Tests.** `test_majority_with_disjoint_damage`, `majority_with_disjoint_damage_loses_nothing`, and the unit tests of `salvage.rs`,
`journal_reader.rs` and `fjall_disk.rs`. `majority_without_logs_and_states_refuses_a_node_that_lacks_one_write` and
`majority_beyond_repair_gives_503_and_names_the_remedy` now damage the same entries in both logs.
`majority_with_disjoint_damage_serves_after_a_power_loss` is expected to fail.
