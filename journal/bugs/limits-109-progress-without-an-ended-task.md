# limits-109: the service's own load still made a healthy site incomplete

**Found by** an independent tester of 0.5, after the [limit on a saturated site](../site-backlog.md) was built. Its model served tasks in order of arrival, and real readers do not.

| Load | Before | Cause | Fix |
| --- | --- | --- | --- |
| 40 variants at once, or 5 a second, at a cap of 10 with 30 files; 8 regions on a link of 20 Mbit/s | Nearly all partial, and none busy | Readers rotate among users, so no task ended for 6 s. The site then counted as trickling, which turned off the limit and the longer timeout. | A reader reports that it *advances*: reads wait, and it gets 64 kB or 2 reads a second. The sockets count the bytes, so no read needs to end. |
| Variants at 4 times a link; a full link and 20 large regions | 205 to 481 partial, "the site is slow" | The trial ended while admitted tasks still filled the link. The site then counted as slow, so more were admitted. | The trial goes on while the reader keeps half of its throughput, for up to 120 s. The limit costs at most that half meanwhile. |
| The same, after that fix | 165 and 396 partial | Responses that share a link end together, so a reader saw a silence, which counted as proof of a slow site and cancelled the trial. | A silence ends no trial. It does not prevent one if the reader's own requests doubled before it, to 2 MB/s or more. |
| 8 regions on a first-in, first-out link | 8 partial | One late head stopped the reports of a backlog, before the median was raised. | A wait for a body always counts. |
| One user at 5 times the permits, beside light users | 330 partial after 120 s | That user's reads are demoted, and only interactive reads showed a backlog. | A site is also saturated if it advances while its small queries take a second longer than usual. |
| 100 regions of 18 MB on a link of 10 Mbit/s | 63 partial at 600 s | A large query's timeout followed only the small queries' tasks. | It grows while the site advances, also if the least window of bulk reads makes it count as slow. Every default timeout can grow to 12 times its length, which is 2 hours here. |

| Option | Outcome |
| --- | --- |
| Telling a full link by the time that bodies take | Not built. A first-in, first-out link delivers a small body at once, and a distant site takes round trips for it. |
| Starting an ended trial again at a high throughput | Rejected. A slow site would alternate between the two states. |
| A limit on the bytes that large queries have open at a site | Not built. They wait, and their number is bounded by their memory. |

**A first form of the surge rule refused queries for a slow site:** 680 in `site-slow` on `full`, where none may be. It counted 500 kB/s at any time. The reads that a silence has deferred start together,
which looked like a surge, and the trial then compared with the low throughput after the silence. `site_that_becomes_slow_under_a_steady_load_gets_no_limit` shows it.

**The simulated link was wrong too.** `fedvar site` sent nothing of a response until its share of the link had carried 256 KiB. With 140 responses at 20 Mbit/s it was silent for 10 s, which no reader can tell from a hang.
It now sends what the share carries in 1 s. Only the burst of 8 regions needs that change: the other loads gave no partial answer with the former link, and the first-in, first-out one is a separate proxy.

| Load, one run each | Complete | Busy | Partial |
| --- | --- | --- | --- |
| Cap of 10: 40 variants at once; 5 a second | 10; 46 | 30; 139 | 0; 0 |
| 8 regions at once: shared link; first-in, first-out | 8 in 38 s; 8 in 13 s | 0; 0 | 0; 0 |
| Variants at 4 times the link | 640 | 1,774 | 0 |
| A full link and 20 large regions: shared; first-in, first-out | 87; 557 | 1,147; 687 | 0; 0 |
| One user at 5 times the permits, and light users | 1,659; all 94 | 7,298; 0 | 0; 0 |
| 100 regions of 18 MB on a link of 10 Mbit/s, at `843ab3d1` | 100 in 794 s | 0 | 0 |

The burst on the shared link read three times its bytes, because reads without a head were hedged before any backlog was known.

**Cost.** A site that becomes slow gradually, or during a surge, keeps its limit for up to 120 s, if that does not halve its throughput. A large query at a site with little bandwidth can run for 2 hours, and is never refused for it.

**Tests.** In `saturation.rs` of `fedvar-query`: `site_that_advances_all_tasks_at_once_is_limited_and_awaited`, `flood_of_demoted_queries_is_limited_at_its_site` and
`queue_of_bulk_reads_extends_only_the_timeout_of_a_large_query`. In `slowness.rs` of `fedvar-storage`: `site_is_not_slow_while_earlier_tasks_keep_its_link_full`, the two after it, `one_late_head_does_not_hide_a_wait_for_bodies` and `silence_after_a_surge_does_not_make_a_site_slow`.
