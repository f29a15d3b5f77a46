# The audit log lacked reads and changes

**Found by** the tester of access control and the tester with the history checker.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A cancelled query had shown a site's counts, and was not in its log. | Only the executor's outcome had the sites of a later plan. | They are committed before the plan reads them. A query keeps the sites of all its plans. |
| An admin's release of another user's result had no event. | All routes of queries were excluded. | It has one, and so has a cancellation. |
| A registration that got 202 had neither settings nor outcome. | Only 200 and 201 had a resource. | The 202 has the settings, and the end is a second event. |
| `submitted_at` was the time of the end. | The commit read the clock. | The submission reads it. |

**Cost.** One commit, of command version 3, for a plan that adds sites; until every coordinator is upgraded, it is skipped. A crash
just after a background registration ends can lose the second event, but not the first.

**Tests.** `cancelled_query_has_the_sites_of_its_later_plan`, `record_has_the_time_of_the_submission`,
`admin_has_an_event_for_a_query_of_another_user_only` and `background_registration_has_events_with_its_settings_and_its_outcome`.

## Found by the tester of this fix

A steward who read consecutive periods missed a query. Its record had the time of its arrival, but was committed at the end of its
`wait`, up to an hour later. A query is now committed as running after 10 s, the default `wait`, and `submitted_at` is at most 11 s
before the start of that commit. A search waits until 12 s after an `until` that has passed. A shorter time would add a commit to
ordinary queries, and turn their 413 into a failed document.

**Cost.** That wait, and a second commit for queries of over 10 s, which also continue if their client disconnects. Slow planning
can make `submitted_at` later than the arrival. As in version 0.2, a search can miss a record whose commit is slow.

**Test.** `query_within_a_long_wait_has_a_record`.

## A query without a commit had no record

**Found by** the tester of this fix.

**Cause.** A query is committed at its end or after 10 s. A disconnect, a busy or failed run, and a failed barrier dropped it earlier.

**Fix.** From its admission to its commit, a guard holds the query's record. Dropping it writes the record in the background, and
retries until there is a quorum. A run that starts again on a later catalog keeps its ID, so the two have one record.

**Options.** Running on after a disconnect would keep the load of clients that have given up.

**Cost.** One frame for each abandoned query. Beyond 256 MiB of waiting records, they go to the coordinator's log.

**Tests.** `query_whose_client_disconnects_has_a_record`, `query_that_starts_again_on_a_later_catalog_has_one_record_with_the_sites_of_both_runs`
and `test_query_of_a_disconnected_client_has_an_audit_record`.

## A crash before the commit

**Found by** the tester of this fix.

**Symptom.** A coordinator was killed while a query of under 10 s read a site. The site's log lacked it.

**Fix.** Before its first task, and again before a plan with more sites, a query writes its record to a segment through the group commit.
It goes on when a majority has the record, or when it is committed as running. A query that hot blocks answer sends no task and skips this.

**Options.** Committing every query as running would put each request into the Raft log, and make a takeover run queries whose
client is gone. A local log would lose the record with the disk.

**Cost.** One more commit before the first task, which with distant coordinators is one or two round trips between them. The request
is stored twice, and the first copy counts against the quota even after a release. A commit that takes over half of `timeout_s` extends
it, so that the sites have the other half. `fedvar bench --scenario quiet` (400 queries/s for 15 s, `demo`, dev profile, one pair of runs on a
shared machine):

| | Before | After |
| --- | --- | --- |
| p50 and p99 of all queries | 10 and 146 ms | 10 and 145 ms |
| p50 of variants outside the hot genes | 11 ms | 14 ms |
| CPU of the coordinators | 57.5 s | 62.1 s |

An earlier pair ran at a load average of about 90, and had a p50 of 28 ms before and 20 ms after. The highest rate was not measured.

**Tests.** `site_gets_no_task_before_the_record_is_stored` and `test_query_of_a_crashed_coordinator_has_an_audit_record`.

## Open: a released query's request stays in the quota

**Found by** the tester of this fix.

**Cause.** The early record counts in its owner's quota until its segment is rewritten, and a release does not know its location.

**Failed attempt.** The query's frame listed its early records in an optional last field, and the release freed them too. A tester found two
regressions, so it was reverted:

- A rewrite erases the early record without a tombstone, and a later release subtracted its size again. After four rounds of filling and
  releasing, one user held 60% of the quota, and 31% of those bytes had no owner.
- Earlier builds with command version 3 could not decode the field, and answered 503 during a rolling restart.

**Options.** Records without an owner would let one user fill the whole quota. Freeing each after the commit would cost every query another commit.

**Tests.** `release_frees_the_quota_of_the_request` and `request_of_a_disconnected_client_does_not_count_in_the_quota` are expected to fail.
