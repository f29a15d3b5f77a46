# A query with `timeout_s` gave a site up after 3.2 s of errors

**Found by** `test_coordinator_with_a_low_disk_takes_over_no_query`, whose queries were once partial under load. It holds 16 queries with `timeout_s` 600 behind a site that answers 503.
With a pause of 4 s or more before the site's recovery, 10 of 10 runs failed with "read failed after 10 attempts".

**Cause.** The manual says that such a query waits for its timeout. A coordinator waits only after the error of an open breaker, which opens after 3.5 s, and the ten attempts of a read take 3.2 s.
A read without rivals also used up its attempts at an open breaker, because each of them was a due trial. The tests of the breakers all had enough load to avoid both.

**Fix.** A read whose last attempt fails with 429, 5xx or a broken exchange reports the outage if its object or its site is suspect. A refusal, and a range that fails while its object returns data, still fail the read.
More attempts were rejected, because they would not end the second case.

**Cost.** Such a query now lasts until the site recovers or its timeout ends. Queries with a short default timeout give the site up as early as before.

**Test.** `sole_read_reports_an_outage_before_and_after_the_breaker_opens`. The test that found it is unchanged, and passed with pauses of up to 22 s.
