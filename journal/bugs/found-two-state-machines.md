# A reopened replica had two state machines

**Found by** seed 700181 of `commits`, the only failure of 10,000: an acknowledged query was readable, but in no audit page, and no gap was named.

**Cause.** A coordinator found its state damaged, stopped Raft, and loaded its checkpoint. Raft's shutdown does not await the task of its state machine. On a slow disk, that task
still had entries queued, and applied them to the manifest in memory, which both state machines share. It sealed a segment before the new one had replayed the segment's second batch, so that
replica rejected the batch. It then moved the audit records of the shorter segment, and marked the segment as archived for every node.

The supervisor of 0.3 has the same shutdown. It was not examined whether the file locks of a real disk prevent the second opening.

| Guess | Why it was wrong |
| --- | --- |
| The record was a rejected duplicate, which the audit log skips | No search or archiving ever read its frame. |
| It was still in the write-ahead log | Each coordinator read it from a segment. |
| A load restores a stale length from the batches | The load was right, and the entries after it were out of order. |

| Option | Outcome |
| --- | --- |
| A manifest for each state machine, with the published one swapped | Rejected. The former one would still publish its catalog, and write to stores under repair. |
| The former one checks a generation before each entry | Rejected. Every await within an entry would need the check. |
| A lock that the state machine holds, and that opening a replica takes first | Chosen. A hung disk delays the opening, which needs that disk anyway. |

**Tests.** The seed, and `replica_is_reopened_only_after_the_former_state_machine_has_ended`.
