# Faults in recovery and operation

## Problem

The promises held under crashes and partitions, but not after damage or an operator's mistake. With one coordinator behind, one flipped bit
in the state of each other one made both discard their intact logs and votes. The stale node then led: 5,000 query IDs gave 404, and a
revoked token worked. [Clocks, settings and forced recovery](cluster-time.md) and [the restart rule](restart-rule.md) have their own pages.

## Design

| Fault | Mechanism |
| --- | --- |
| A damaged state | The log is purged only up to a checkpoint, which is a second copy of the state, so the two rebuild it. Without the checkpoint, any member's state is copied. Neither needs a leader. |
| A damaged log | Applied entries are dropped. If more is damaged, the state stays, and the new log records the loss: `Log` if the state is complete, or else `Everything`. |
| A majority with losses | The restart rule refuses, unless all of them still have complete states. `apply` writes before it responds, so the acknowledging leader's state has each write. |
| A hung disk at the leader | Heartbeats need no disk, so there was no election. After a write of 2 s, a node sends and accepts no Raft message, provided that the healthy peers are a quorum. |
| All directories rolled back under a running worker | A catalog version was a log index, and was repeated. It now advances by a random 32-bit step, which needs no clock. Two million steps fit in JSON's exact integers. |
| A node of another cluster or protocol version | Each connection starts with a greeting, and a mismatch closes it. |
| A worker with a wrong advertised address | It gets permits only after a coordinator has fetched a greeting with its ID from that address. |
| An emptied minority creates a second cluster | A voter is refused if some member's `--peers` would cover only a minority. |

## What went wrong

The first version of the repair lost acknowledged writes in three ways. In each, one of three voters lacked the writes, and the other two were damaged.

| Damage | Result | Cause | Fix |
| --- | --- | --- | --- |
| One zeroed 4 KiB block in the journals of the log and the state | The cluster served without any of 40 writes, in 4 of 4 runs on real processes | fjall takes zeros for the end of the journal, and opens a consistent older store | A progress file beside each store counts its synced batches |
| A shortened state, as after a power loss, and a flipped bit in the log | It served without 20 writes, in 4 of 4 runs | `apply` does not sync the state. The test of lost logs had synced the states first, which hid that | The progress file also holds the count of written batches and the boot ID |
| A damaged state, a start without the peers, then a lost log | It served 40 of 41 writes, on real stores and on the simulated disk | The checkpoint had become the state and was intact, but the log was not yet applied to it | A state is incomplete while its damaged predecessor exists, which is until the node is ready |

The other option for the first two was a file with the last flushed log ID, synced before each acknowledgement and reported to the peers.
It adds a sync to each commit. The progress file needs none: it is written after the batch, so an old version is still a lower bound.

The cost is availability. If two voters have each lost both log and state, the cluster gives 503 even when the third is current,
because nothing shows that it is. The exit is `--force-new-cluster`.

## Removing each safety mechanism

The tests used to pass without any of the first five mechanisms below. A temporary build selected one removal by an environment
variable, and ran the unit tests of `fedvar-ledger` and `fedvar-grants` and the `ledger` suite for each. All 63 passed without a removal.

| Removed | Tests that failed |
| --- | --- |
| The restart rule's log bound | `restored_node_elects_no_log_below_its_bound`, and the test of the next row |
| Its vote bound | `restored_node_does_not_follow_a_leader_below_its_vote_bound` |
| The follower's vote check in barriers | `follower_refuses_the_index_of_a_leader_below_its_vote` |
| The leadership check before a lease renewal | `leader_without_a_quorum_renews_no_lease` |
| The journal's `fsync` | `sync_of_a_store_reaches_the_kernel`, which preloads a library that makes the call fail |
| The log writer's call of that sync | `power_loss_of_every_node_loses_nothing` and 12 others; one more was stopped after 120 s |
| The log bound, only when voting | `restored_node_does_not_follow_a_leader_below_its_vote_bound` |
| The log bound, only when campaigning | The same |
| The log bound, only for a leadership transfer | None. `node_below_its_log_bound_refuses_a_leadership_transfer` was added, and fails |
| The progress file's count of synced batches | `zeroed_synced_batch_is_damage` |
| Its count of written batches | `store_knows_whether_it_has_lost_an_unsynced_batch` |
| Its boot ID | `writes_of_an_earlier_boot_are_not_trusted` |
| The repair's use of those two | `majority_with_lost_logs_refuses_after_a_power_loss` |
| The repair's check for a damaged predecessor | `checkpoint_does_not_count_as_a_complete_state`, run before the fix |
| The refusal of a majority with losses | `empty_majority_refuses_until_a_disk_returns` and 3 others |
| The withdrawal of a node whose disk hangs | `hung_disk_at_the_leader_costs_the_others_under_five_seconds` |
| The random step of catalog versions | `catalog_version_is_not_repeated_after_a_rollback` |
| The minority check of `--peers` | `voter_is_refused_if_the_configured_peers_would_be_a_minority` |

## Status warnings

`clocks.rs` tests the warnings about clocks and settings. They were also checked once on three coordinator processes and a worker, with `faketime`.
All three coordinators reported the same. The `version` warning was not checked.

| One node | Its `warnings` |
| --- | --- |
| A coordinator 3 s ahead | None |
| A coordinator 8 s behind or 500 days ahead, or a worker 60 s behind | `clock`, with the exact offset in seconds |
| A coordinator with another `retention_s`, `audit_retention_days` and `query_quota_mib` | Each setting, with its own value and the cluster's |

A token created at the coordinator that was 500 days ahead expired 90 days after the real time, and an earlier token kept working at all three.
