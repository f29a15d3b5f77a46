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
| All directories rolled back under a running worker | A catalog version was a log index, and was repeated. A coordinator's first change after a start now takes a random 32-bit step, which needs no clock. At first every change did, which would have passed JSON's exact integers after about four million changes. |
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

The cost was availability: if two voters had each lost both log and state, the cluster gave 503 even when the third was current.
[A recorded position](ledger-repair.md#proving-that-the-survivor-is-current) now shows that it is.

## Each fault, and the test that fails without its fix

Most fixes were written before their tests. So a temporary build removed each mechanism under an environment variable, and ran its test with and
without the removal. Every test passed without a removal. The released binary was not used, because the test launcher needs newer options.

| Fault | Test | Removed | The test then saw |
| --- | --- | --- | --- |
| Flipped bits in the states of a majority | `majority_with_flipped_bits_keeps_queries_datasets_and_revocations` | Keeping the log, the position and the refusal | 404 for an acknowledged query |
| In their logs too, the third current | The same | The position | 503 for 120 s |
| The same, the third stale | `majority_beyond_repair_gives_503_and_names_the_remedy`, `damaged_majority_keeps_every_acknowledged_write_or_refuses` | The comparison of positions | 404; a lost write |
| A position that is outdated | `position_of_an_earlier_boot_counts_only_if_it_is_sealed`, `second_loss_before_catching_up_does_not_lower_the_position` | The boot ID; the earlier bound; the unknown bound | A trusted position that is too low |
| Directories rolled back under a worker | `running_worker_does_not_answer_from_an_undone_registration` | The random step and the worker's reset | 2 carriers, not 3 |
| | The same | The reset alone | The undone pause still applied |
| Another cluster's worker with the same certificate | `worker_of_another_cluster_answers_no_task` | The checks of cluster, node and address | No refusal in the status |
| | `nodes_of_different_clusters_refuse_each_other`, `request_for_one_node_does_not_reach_another` | Each check of the handshake | The call was answered |
| Two emptied `--peers` of five voters | `voter_is_refused_if_the_configured_peers_would_be_a_minority` | The refusal | The fifth voter was added |
| All `--peers` emptied | `emptied_first_peers_of_a_grown_cluster_create_no_second_one` | Asking the callers | A second cluster served |
| A clock 500 days off | `wrong_clock_neither_deletes_nor_extends_a_token_and_is_named_in_the_status` | The median of the clocks | A deleted token |
| A step of the leader's clock | `step_of_the_leaders_clock_does_not_reset_the_daily_limit` | The same | Reads above the limit |
| One node's short retention | `short_retention_applies_only_once_a_majority_has_it` | The median of the settings | An expired query |
| A restore accepts revoked tokens | `backup_restores_the_catalog_in_a_new_cluster` | The lock of tokens | A stored token worked |
| A restore reads the sites | The same | The cap of 0 | A complete query |
| A revoked admin without a quorum | `stored_token_changes_nothing_without_a_quorum` | The barrier | No 503 for the stored token |
| Scraping needs an admin | `monitor_reads_only_metrics_status_and_identity` | The limit of the role | It listed the sites |
| A credential at a second origin | `site_keeps_omitted_settings_and_its_credential_stays_at_its_origin` | The need for `--force` | 200, not 409 |
| A reused site ID | The same | The incarnation | The earlier audit log |
| A gateway's 504 or slow 502 | `gateway_timeout_withholds_the_permit_and_a_prompt_502_does_not` | Withholding the permit | 10 requests, not 2 |
| A deleted site's subdirectory | `site_below_the_url_of_a_deleted_one_waits_for_its_reads` | The overlap of URLs | 2 permits, not 0 |
| The check of a new URL | `check_waits_for_the_read_of_a_deleted_site`, `concurrent_checks_share_the_new_cap` | The reservation | 2 and 3 reads at a cap of 1 |
| | `interrupted_check_withholds_a_permit_until_its_reservation_expires` | The same | Reads during the reservation |
| A slow handshake during a pause | `request_that_is_connecting_is_not_sent_after_a_pause_or_a_deletion` | The write lock | The read succeeded |
| A hung disk at the leader | `hung_disk_costs_the_others_under_five_seconds`, `others_serve_while_the_disk_of_the_leader_or_a_follower_hangs` | The withdrawal | No commit in 10 s; no answer in 40 s |
| | The first | The append timeout of 4 s | 7.2 s |
| Wrong advertised addresses | `worker_with_a_wrong_address_gets_no_permits_and_is_not_ready` | The address check | No refusal in the status |
| Draining the last worker | `last_worker_is_not_drained_and_a_drain_can_be_undone`, `concurrent_drains_leave_one_worker` | The check; the check in the planner | Every worker was drained |
| Queries with `wait=0` | `queries_that_do_not_wait_cannot_overdraw_the_row_budget` | The reservation | 40 admitted, not 2 |
| One user fills the quota | `one_user_can_take_only_half_of_the_quota` | The share | Another user was refused |
| Slow exports | `unread_exports_of_one_user_take_bounded_memory_and_leave_room_for_others` | The budget | 64 exports ran. With it, the coordinator peaked at 350 MiB. |
| A repeated unconsulted list | `costs_of_a_beacon_record_request_and_a_filtered_list_do_not_grow_with_the_datasets` | (The repetition was put back) | 240 kB grew to 710 kB |
| A Beacon query for each dataset | The same | (The loop was put back) | 15 queries |
| Incompatible versions | `nodes_that_are_two_releases_apart_refuse_each_other_and_log_the_cause` | The check | No refusal |
| A changed message | `compact_message_can_gain_a_field_that_is_never_ignored` | The negotiation | A decoding error |
| A new Raft command | `rolling_upgrade_keeps_answers_complete_and_enables_new_commands_last` | Asking every member | The older coordinator could not rejoin |
| A hole in the log | `read_fails_at_a_missing_entry` | The error | The read succeeded |
| A response before its effects | `effects_are_published_before_the_response` | The order | An unapplied entry |

Three tests passed at first without their mechanism, and were made stricter: those of the worker's reset, the interrupted check and the new command.
The first five removals of the next table were repeated, with the same results.

Writing the missing tests found one more fault. A pause before `confirm-recovery` was committed but never acknowledged, because it waited for a
pool of permits, and a pool without a cap is removed.

## The check of a site's new URL

The check held a permit of the old URL, which says nothing about the new one.

| Option | Verdict |
| --- | --- |
| Move first, check, and move back | Rejected. A wrong URL would make answers partial meanwhile. |
| Wait until no deleted site has reads there | Not enough. Two checks, or a check and a new site, still exceed a cap of 1. |
| Reserve one request at the URL in the catalog | Chosen. It waits for earlier reads, and lowers the cap of a site that is registered there. It costs two commits for each move. |

## Random runs

Debug builds on a loaded machine. The counts show that the runs drew each kind of fault.

| Run | Flipped bits in running nodes | Hung disks | Clock steps | Older disks | Expired queries | Result |
| --- | --- | --- | --- | --- | --- | --- |
| Simulation, seeds 1000 to 1299, at 5e60123: 59,017 queries | 337 in logs, 566 in states, 334 in segments | 532 | 307 | 355 | 8,102 | 299 passed. Seed 1049 found [a fault](ledger-repair.md#proving-that-the-survivor-is-current). |
| History check, seeds 11 to 14, 600 s each, at 5e60123: 55,632 queries, 454 node faults | 8 in one ledger, 9 in two states, 8 in segments | 8 | 9 | 16 | 22,136 | No violation |
| History check, seed 15, 330 s, at 2685b98: 7,665 queries, 64 node faults | 5 | 1 | 1 | 4 | 2,975 | No violation |

At 2685b98, which has the fix, seeds 2000 to 2079 of `queries` and 2000 to 2039 of `permits` passed. The history check undoes a flip in a segment that the
node has not repaired when the fault ends, because it would otherwise overlap the loss of the next disk.

One seed once reported a missing audit record. The check was wrong: it read one page and ignored its cursor, and a page ends after eight segments,
which were 4 KiB in that seed. The same seed at the same commit had the record on its seventh page.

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
