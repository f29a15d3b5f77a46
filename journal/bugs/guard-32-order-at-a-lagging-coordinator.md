# A query at a lagging coordinator is listed behind older ones

**Found by** the tester of the core. Version 0.2 has it too.

**Symptom.** A follower was paused for about 7 s while its user ran 110 queries elsewhere. A query that reached it as it resumed had index 110 in
`GET /v1/queries` and in the audit log. Its answer and its `submitted_at` were right, and its ID was readable.

**Cause.** Both lists are ordered by IDs, which hold the local replica's ledger time. If the read barrier takes over 5 ms, the query starts provisionally,
and gets its ID before the replica has caught up.

**Open.** No fix was tried. These were considered:

| Option | Drawback |
| --- | --- |
| Start provisionally only if the ledger clock changed recently | The clock of a replica that is catching up has just changed, and is still behind. |
| Submit again with a new ID if the barrier advances the clock | One submission gets two audit records, of which the first is still out of order. The second run charges the variant budget again, and can be refused. |
| Always wait for the barrier | Each query at a distant follower takes another round trip, and busy responses wait for a slow barrier. |

**Test.** The expected failure `query_of_a_lagging_follower_is_listed_before_older_queries` in `fedvar-results`. It repeats the coordinator's steps in simulated time,
so a fix in the coordinator must replace it.

What stayed open here was [fixed later](../quota-and-order.md).
