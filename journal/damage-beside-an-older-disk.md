# Damage at one voter beside an older disk at another

## Problem

The restart rule takes the longest log once every voter has answered, and refuses only if a *majority* knows of a loss. An older copy does not know. So one damaged voter and
one older copy were a silent rollback whenever the third lagged, although the damaged voter often had evidence of the write ([ledger-101](bugs/ledger-101-damaged-state-beside-an-older-disk.md)).

## Options

All were judged by argument and by the tests of `lost_states.rs`.

| Option | Verdict |
| --- | --- |
| A checkpoint before readiness, alone | Closes the reported interval, and makes both reproductions pass. Damage to the state *and* the checkpoint would still lose the write. Kept as one part. |
| Report the end of the intact log, alone | Turns the loss into 503 for good, because no member's state reaches the start of that log until Raft runs. |
| Let a member apply its log up to that start before Raft runs | A second path that applies entries. |
| Prepend the member's entries to the damaged node's log | Chosen. The purged log ID is committed, so by log matching a log that has it has the right predecessors. Raft then applies them as usual. |
| Refuse whenever the recorded end of one lost log is beyond the best log | Safe, but a leader's uncommitted tail is ordinary. One damaged disk and a power loss would stop the cluster. |
| Refuse if an *applied* entry is beyond the best log | Chosen. It is committed, so the refusal is never needless. It covers a damaged leader, which applies before it acknowledges. |
| Count a voter as lost if another has an entry of a term that it led and does not know | Chosen, for the other case: the older copy was the leader. A directory is copied while its coordinator is stopped, so each later term of its own is unknown to the copy. |

## The end of the log after a power loss

0.4 synced the recorded end of the log only at a clean stop, so two damaged logs after a power loss gave 503 (outage-21).

| Option | Verdict |
| --- | --- |
| Infer the end from the journal's intact tail | A zeroed tail looks like the end, so it proves nothing. |
| Sync the record when the log is idle | Two more syncs for each write at low rates, and no protection at high ones. |
| Sync it after the log | Doubles the latency of a commit. |
| Sync it beside the log, on a second thread | Chosen. The record is an upper bound, so either order is safe. If the power fails between the two syncs at both damaged voters, the cluster still refuses. |

It doubles the syncs of the Raft log. Short queries do not wait for that log. These are the medians of 200 catalog changes in sequence, on three coordinators in a debug build, in three runs that
alternated with 0.4 on 32 shared cores. They include every other change of 0.5.

| Second thread | Load average | 0.4 | 0.5 |
| --- | --- | --- | --- |
| A new one for each write | About 300 | 19 to 21 ms | 36 to 46 ms |
| One for the life of the process, chosen | About 90 | 20 to 24 ms | 25 to 29 ms |

The loads differ, so it is only likely that a new thread's wait for a CPU caused the difference.
