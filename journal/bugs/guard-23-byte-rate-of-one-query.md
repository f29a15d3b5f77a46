# One query got 65% of a site's byte rate

Found by the tester of the core: a count that needed 80% of its timeout at 90% of `max_bytes_per_second` was partial.

The rate is divided like the permits, and each idle reader kept a ninth of the cap. An interactive task that only waited for the rate was also
hedged, so two readers read the same bytes from one limit.

Under a byte rate, a reader without demand now keeps only the permits that the others do not request, and at least one. A task is not hedged
before the query's bytes could have been read at a tenth of the rate. Cost: such an idle reader has one permit until its next grant.

A lone busy reader now gets 89% at a cap of 300. The reported scan averages 77 to 83%, and the interactive count 82% with 1% of surplus bytes in place of 10%.

Tests: `idle_readers_yield_their_share_of_a_byte_rate` and `task_that_waits_for_the_byte_rate_is_not_hedged`.

A reader that had just finished still kept its share; see [guard-24](guard-24-share-of-a-finished-reader.md).
