# watches-105: one broken dataset counted as its site's outage

**Found by** two independent testers of 0.4.

**Symptom.** 40 queries with `wait_for_sites` waited for a dataset with an overwritten file. Another user's waiting query of
a healthy dataset at that site ended partial after 45 s, with "the site did not answer", and had never asked it. Three
failing watches starved their owner's later watches in the same way.

**Cause.** A worker's `TaskError` became a string in `Merger::fail_site`. Background work therefore counted every incomplete
site as a failure of the whole site, and after three let one caller ask it every 3 s, in the order of arrival.

**Fix.**
- A `SiteError` keeps a `FailureClass` until the document is rendered: `Outage`, `UnusableData`, `Skipped` or `Unfinished`.
  Only `Outage` counts in `SiteOutages`.
- The worker's `SiteUnavailable` was not enough for that class, because one object that answers 500 gives it too. An outage is
  a pause, or a circuit that is open for the whole site at every reader.
- The table only limits repetitions. Each query asks a site once, whatever others have met there.
- The watch that has waited for the longest is evaluated first, and three failures of a site defer only the watches that it has
  failed before.
- The final round asks an awaited site again, unless it is in an outage or has used the previous round's whole timeout. The
  partial answer thus names the changed file.

**What failed.** A tester who read the fix showed that a broken dataset still silenced its site's other datasets, whenever a watch
read the site whole: after a restart, or after the upgrade. A query fails by sites, so the watch now halves that site's datasets,
stores the findings of those that answer, and keeps the counts of the rest. Only those are read again, and the watch names one in
its `error`. Returning the failed dataset from the engine would need fewer queries, but one for each broken dataset in turn.

**Cost.** Nothing throttles the queries at a broken dataset as a group now, so each doubles its own interval, from 1 s to
16 s. After the dataset's repair, such a query ends up to 16 s later. Each new waiting query asks a site that is down once, as
any other query does.

**Tests.** `tests/sites/test_site_failures.py`, `test_failing_watches_do_not_starve_a_later_one`, and
`test_unusable_dataset_is_named_and_does_not_silence_the_others_of_its_site`.
