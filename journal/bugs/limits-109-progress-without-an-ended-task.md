# limits-109: the service's own load still made a healthy site incomplete

**Found by** an independent tester of 0.5, after the [limit on a saturated site](../site-backlog.md) was built. Its model served tasks in order of arrival, and real readers do not.

| Load | Before | Cause | Fix |
| --- | --- | --- | --- |
| 40 variants at once, or 5 a second, at a cap of 10 with 30 files; 8 regions on a link of 20 Mbit/s | Nearly all partial, and none busy | Readers rotate among users, so no task ended for 6 s. The site then counted as trickling, which turned off the limit and the longer timeout. | A reader reports that it *advances*: reads wait, and it gets 64 kB or 2 reads a second. The sockets count the bytes, so no read needs to end. |
| Variants at 4 times a link; a full link and 20 large regions | 205 to 481 partial, "the site is slow" | The trial ended while admitted tasks still filled the link. The site then counted as slow, so more were admitted. | The trial goes on while the reader keeps half of its throughput, for up to 120 s. The limit costs at most that half meanwhile. |
| One user at 5 times the permits, beside light users | 330 partial after 120 s | That user's reads are demoted, and only interactive reads showed a backlog. | A site is also saturated if it advances while its small queries take a second longer than usual. |
| 100 regions of 18 MB on a link of 10 Mbit/s | 63 partial at 600 s | A large query's timeout followed only the small queries' tasks. | It grows while the site advances. Every default timeout can grow to 12 times its length, which is 2 hours here. |

| Option | Outcome |
| --- | --- |
| Telling a full link by the time that bodies take | Not built. A first-in, first-out link delivers a small body at once, and a distant site takes round trips for it. |
| Starting an ended trial again at a high throughput | Rejected. A slow site would alternate between the two states. |
| A limit on the bytes that large queries have open at a site | Not built. They wait, and their number is bounded by their memory. |

**Cost.** A site that becomes slow gradually keeps its limit for up to 120 s, if that does not halve its throughput. A large query at a site with little bandwidth can run for 2 hours, and is never refused for it.

**Tests.** In `saturation.rs` of `fedvar-query`: `site_that_advances_all_tasks_at_once_is_limited_and_awaited`, `flood_of_demoted_queries_is_limited_at_its_site` and
`queue_of_bulk_reads_extends_only_the_timeout_of_a_large_query`. In `slowness.rs` of `fedvar-storage`: `site_is_not_slow_while_earlier_tasks_keep_its_link_full`, and the two after it.
