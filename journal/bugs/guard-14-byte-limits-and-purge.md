# Byte limits were reset, exceeded and overcharged, and a purge was skipped

Found by the tester of storage (the move, the purge) and the tester who followed those leads (the rate, the listing).

| Symptom | Cause | Fix |
| --- | --- | --- |
| 906,910 bytes under a daily limit of 500,000, after a change of the URL. | The day's count belonged to the pool, whose key has the URL. | The count moves to the new pool. |
| 1.3 MB in 2 s where 1.1 MB are allowed, when a cap was raised beside a cut worker. | Each worker divides the rate by the cap in its own catalog. | The planner raises the cap once every holder has applied it or lost its lease. |
| Five listings of 200 bytes used up 10 MB. | A page was charged with its largest size. | The rest is refunded on arrival, as is a request that was never sent. |
| A frozen worker answered from data of before a pause. | It compared only the last two catalogs that it saw. | A catalog that arrives after the end of the lease purges every site. |

A lowered cap had the mirror image of the second bug: a cut worker kept its share while another got the whole new cap. The permits above the cap now
count in the divisor.

A counter of pauses in each site was suggested for the purge. It would change the stored catalog, and a coordinator of 0.2 would not increment it.
A pause is acknowledged without a worker only after that worker's lease has ended, so the lease is evidence enough.

## Cost

A move forfeits the unused installments, about a tenth of the day's limit. A worker that was away for over 8 s loses its caches if the catalog changed
meanwhile. A listing still needs 2 MiB of the day's limit to start.

## Tests

`daily_limit_follows_a_site_to_its_new_url`, `higher_cap_under_a_byte_rate_waits_for_the_holders_of_the_earlier_one` and
`permits_above_a_lowered_cap_keep_their_share_of_the_byte_rate`. In `test_site_controls.py`: `test_daily_byte_limit_after_move`,
`test_listing_is_charged_with_its_size` and `test_worker_that_was_frozen_during_a_pause_purges_its_cache`.

## Found by the tester of this fix

| Symptom | Cause | Fix |
| --- | --- | --- |
| Deleting and adding a site reset its daily bytes. | The empty pool was removed with its count. | It stays until the day ends, and its count goes to a site with the same ID or an overlapping URL. |
| Frequent catalog changes delayed a higher cap under a byte rate, and a lower `max_read_duration_s`. | A holder had to report the latest catalog version. | It must report the last version that wrote a site. |

A version for each site in the leader's memory was rejected: the leader can miss a value that a worker has applied.

Tests: `deleted_site_keeps_its_daily_bytes_until_the_end_of_the_day` and `later_changes_of_other_resources_delay_no_change_of_a_site`.
