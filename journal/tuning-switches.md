# Which `--tuning` switches stay

## Problem

`--tuning` had 49 switches. Many had no test, and 13 appeared in no test, benchmark or document, so their code could break unnoticed.

## Decision

A switch stays if it selects a design that still exists, or if tests lower it to reach a code path with little data. Each needs a test.
These were added for the ones that had none:

| Switches | The test checks |
| --- | --- |
| `storage.priority`, `bulk_window` | Scans use 90 of 90 permits instead of 60; the interactive median more than doubles. |
| `query.placement` | One reader gets every task of a site. |
| `worker.reserves_decode_threads`, `reserves_network_threads`, `scan_niceness` | The names and scheduling policies of a worker's threads. |
| `worker.caches_windows`, `caches_shard_totals`, `caches_shard_rows`, `shares_scans` | Answers equal a naive scan, and the metrics of reuse stay 0. |
| `query.ends_from_stored_parts`, `min_round_interval_ms`, `worker.min_common_carrier_count` | They take the [conformance suite](second-reading-of-0.4.md) to stored parts and common sums. |
| `query.panicking_watch_position` | A panic in one watch's evaluation fails only that watch. |
| `worker.interpolates_range_end` | Only that answers equal a naive scan. |

## Deleted switches

Each is now fixed at its former default. **The last released commit that has all of them is `0678595`.**

| Switch | Value | Why it went | Entry |
| --- | --- | --- | --- |
| `storage.fair_shares` | on | Off lets one user's burst delay everyone. | [site-scheduling](site-scheduling.md) |
| `worker.predicts_range_end` | on | Off only reads further ahead. | [wide-files](wide-files.md) |
| `worker.estimates_last_block` | on | Off fetches 22% more bytes. | [index-queries](index-queries.md) |
| `query.avoid_silent_workers` | on | Off was only for a measurement. | [worker-failover](worker-failover.md) |
| `query.avoid_overloaded_workers` | on | The same. | [scale-out](scale-out.md) |
| `ledger.follower_confirms_reads` | on | The same. | [commit-cost](commit-cost.md) |
| `results.max_batch_interval_ms` | 20 | A constant, not a design, like all below. | [result-segments](result-segments.md) |
| `ledger.max_entries_in_flight` | 64 | With 1, a commit costs 12% less CPU and 1.3 ms more at 10,000 queries/s. | [commit-cost](commit-cost.md) |
| `storage.fixed_hedge_delay_ms`, `hedge_quantile` | 80, 0.9 | | [hedging](hedging.md) |
| `storage.congested_part_size_kib` | 160 | | [site-scheduling](site-scheduling.md) |
| `storage.tls_handshakes` | 2 | | [scale-out](scale-out.md) |
| `worker.scan_network_niceness` | 10 | | [decode-priorities](decode-priorities.md) |
| `worker.result_delay_ms` | 100 | | [query-cost](query-cost.md) |
| `worker.oldest_query_turn_count`, `backlog_turn_count` | 1, 1 | | [scan-order](scan-order.md) |
| `worker.max_gap_kib` | 16 | | [range-sizes](range-sizes.md) |
| `query.hot_run_share` | 0.5 | | [placement](placement.md) |
| `query.min_deferred_task_kib` | 16,384 | | [scale-out](scale-out.md) |

## The option that lost

Deleting every switch whose alternative is simply worse, such as `worker.shares_scans`, would remove one condition each.
`benchmarks/ablation.py` could then no longer show what those mechanisms gain alone after a redesign.
