# A slow site and a cached list were given up early

**Found by** the tester with the history checker.

**Symptom.** A `records` query whose rows exceed its buffer gave up a slow site at half of `timeout_s`. A list of 250,000 cached
variants was partial while its site hung.

**Cause.** A streaming merge must start again without a site that it gives up, and kept half of the time for that. A task of a silent site
that was open 350 ms after the query's start counted as waiting for the site.

**Fix.** The merge waits for the site until the timeout, beside a second run (see below). The 350 ms count from the last result that needed no read, and a list adds 5 µs for each
variant and dataset, up to 15 s.

**Failed attempt.** Counting from the last result alone did not suffice, because a list's results can be over 350 ms apart.

**What remains.** The time for a list is an estimate.

**Cost.** A hung site delays such queries for longer.

**Tests.** `slow_site_in_a_streaming_merge_has_the_whole_timeout` and
`silent_site_is_kept_while_its_readers_answer_from_memory`, and
`long_list_has_more_time_for_its_first_result_from_a_silent_site`. The first replaces an expected failure that demanded 90% of a timeout of 8 s on
the real clock.

## A hung site made a slowed site incomplete

**Found by** the tester of the result store.

**Symptom.** One site hung, and the other's latency rose after its first tasks. Both were incomplete at the timeout.

**Cause.** The first fix gave the hung site up when the remaining time fell to an estimate of what the others need. They are idle
behind the blocked merge, so the estimate came from their first tasks.

**Failed attempt.** Giving up a silent site at half of the time is the original bug again for a site with one long read. Its test
failed because its 1,024 tasks of 2 s, two at a time, could not end within any timeout of the test.

**Fix.** There is no estimate. When a task has blocked the merge for half of the remaining time, a second run starts without its site,
on a copy of the plan (`fallback.rs`). The first run goes on, and the answer with more complete sites is stored.

**Cost.** Such a query lasts its whole timeout, and can hold two row buffers and, until it ends, the rows of both runs in its
owner's quota. The other sites are read twice even if the slow site then answers. The second run gives up a further blocking site at
half of its remaining time.

**Test.** `hung_site_in_a_streaming_merge_leaves_a_slowed_site_complete`.

## The waiting run kept its row buffer and its quota

**Found by** the tester of the second run.

**Symptom.** Beside one hung site, 4 of a user's 12 large `records` queries lost the healthy site too. A result of 6.2 MiB failed with
`quota_exceeded` in a share of 8 MiB.

**Cause.** A blocked first run kept its row buffer and its stored rows until the deadline. Later queries waited for a buffer until their
own deadlines, and the rows of both runs counted in the quota.

**Fix.** After the second run has ended, a first run that is still blocked is given up when
another query waits for a buffer. If either run reaches the quota or fills the disks, the first run's rows are released. A second run that
has failed for that reason runs again alone, after the ledger has applied the releases.

**Options.** Without a second run, a site with one long read is given up at half of the timeout, or an estimate decides. Both were bugs
above. Releasing the buffer when the second run starts would leave the first run's memory without a bound.

**Cost.** When buffers or quota are short, a site that blocks the merge for half of the remaining time is incomplete, as in version 0.2.
Near the quota, the other sites can be read three times.

**What remains.** As in version 0.2, a blocked query keeps its buffer for half of its remaining time, and a query with a much shorter
timeout can expire while it waits for one. The expected failure is `query_with_a_short_timeout_gets_a_row_buffer_beside_blocked_queries`.

**Tests.** `queries_that_a_hung_site_blocks_leave_their_row_buffers_to_waiting_queries`,
`result_that_fits_the_quota_once_is_stored_beside_a_blocking_site`, and the control
`slow_site_has_the_whole_timeout_while_no_query_waits_for_a_row_buffer`.

## The rows of a first run still counted at its deadline

**Found by** the tester of the preceding fix.

**Symptom.** A result of 6.2 MiB in a share of 9.5 MiB failed with `quota_exceeded` at its deadline.

**Cause.** At the deadline, the first run dropped its writer, which releases its rows in the background. `release_chunks` then had nothing
to wait for, and the second run's last upload was checked against a quota that still counted those rows.

**Fix.** The sink keeps the releases that `restart` has begun, and `release_chunks` waits for them.

**Cost.** One more commit before the outcome of such a query.

**Test.** `last_rows_of_the_fallback_run_get_the_quota_of_a_first_run_that_reached_the_deadline`.

## Two failures near the quota

**Found by** the same tester. Version 0.2 has neither.

**Symptom.** In a share of 15 MiB, a blocked query of 6.2 MiB held 9.9 MiB until its deadline, and a query of only the healthy site failed
with `quota_exceeded`. A result of 6.2 MiB in a share of 8 MiB had no rows, with a timeout of 4.3 times the healthy site's duration.

**Cause.** Only a quota error of the query's own runs ended its first run. The second run was then discarded, and the third had only the
remaining time.

**Fix.** Once the second run has started, a first run holds its uploaded rows under a lease while it stays blocked (`revocation.rs`). An upload or a
submission that reaches the quota sends its owner and its excess to every coordinator that writes rows, waits up to 5 s, and checks again.
A coordinator revokes the fewest leases that cover the excess, or none. A second run that is still refused starts again, as before.

**Failed attempt.** At first every refusal revoked every lease. A tester found that a user who retried a 429 for their own share made another
user's answer partial, even after its slow site had recovered, and was still refused.

**Cost.** A revoked run's slow site is incomplete, as in version 0.2. Leases at different coordinators are not added up, and a coordinator
of version 0.2 revokes none.

**Tests.** `blocked_first_run_leaves_its_quota_to_another_query`, `blocked_first_run_leaves_its_quota_to_a_new_submission`,
`blocked_first_run_keeps_rows_that_cannot_lift_a_refusal`, `first_run_that_is_no_longer_blocked_keeps_its_rows`,
`fewest_leases_that_lift_a_refusal_are_revoked`, `fallback_run_is_repeated_if_a_first_run_without_a_lease_had_its_quota`,
`fallback_run_that_reaches_the_quota_keeps_the_healthy_site` and `leased_rows_are_released_for_a_submission_at_any_coordinator`.
The first case of `result_that_fits_the_quota_once_is_stored_beside_a_blocking_site` had stored no row in its first run, and now asserts that it does.
