# A saturated site gave partial answers instead of busy responses

**Found** by an independent tester of 0.4. If a healthy site's link carried 85% of the demand, 30% of all queries waited for 10 s and ended partial, and none was refused.

**Cause.** The limit on a congested site admitted at least 32 to 128 queries at each coordinator, whatever the site could carry. A full link also raises the response time, so its site counted as slow, which turned that limit off.

**Fix.** Readers report a backlog, and a coordinator admits only the tasks that the site ends in a second. A raised response time without a silence first limits the tasks. A default timeout grows while the service's own load delays a site.
[The design](../site-backlog.md) has the options, the measurements and the costs.

**What remains.** A query with `timeout_s` and an annotation still end partial if the load outlasts their timeout, and so does any query after 110 s more. The latency of admitted queries in a surge on few cores is [outage-22](outage-22-partial-answers-in-a-surge.md).

**Tests.** `tests/engine/saturation.rs` of `fedvar-query`; `full_link_makes_a_site_backlogged_instead_of_slow` and the other tests of `slowness.rs` in `fedvar-storage`.
`congested_site_causes_busy_responses_for_uncached_queries_only` keeps its load and its assertions, but its model workers now report the backlog, as real ones do.
