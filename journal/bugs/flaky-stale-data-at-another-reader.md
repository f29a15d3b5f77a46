# Data in memory did not answer during an outage

**Found by** CI: `test_data_in_memory_answers_during_an_outage` twice got a partial answer. 210 runs on one or two cores did not repeat that.

## The test had no data in memory

A reader caches a window at its own second miss. The test sent two queries, and a stall of 0.2 s moves a query to another reader, so no reader had the window.
With the first reader stopped during the second query, 10 of 10 runs failed. The site then counted 15 reads, 1,170 bytes and 36 faults, and in CI 15, 1,170 and 38.
The first guess, a holder that stalls during the outage, gave 22 faults.

**Fix.** The test asks until a worker reports a hit of its cache, and only then starts the outage.

## The holder was never asked

The same stalls then left the data at a reader that is not the task's first, and 10 of 20 runs with a hanging site were still partial. That was the product's fault.

**Cause.** A site was given up after three failed attempts, which were meant to be those of three readers. While two readers report the outage, the third gets the task and also its
hedge or retry. One attempt remained for the other two.

**Fix.** At a site with `stale_if_error_s`, a reader's repeated failure does not count while a reachable reader has not failed. 20 of 20 runs passed.
Counting readers at every site was rejected: a site that denies access would then be reported only after its failing readers were asked too, and no reader has other data there.

**Cost.** One more attempt before such a site is given up.

**Test.** `reader_with_stale_data_is_asked_although_it_reports_the_outage`, which now also has two reporting readers.
