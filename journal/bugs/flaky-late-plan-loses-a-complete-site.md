# A new plan just before the deadline lost a healthy site

**Found by** `promises_hold_with_waiting_queries_stale_data_and_power_losses`, which once reported an incomplete site with a healthy path. That run's record is lost, and 11 runs on two cores or with stalled nodes passed.
One of two runs of its scenarios for 200 s had such a violation. That the first failure had the same cause is not shown.

**Symptom.** A waiting query of 8 s lacked a site that had no fault. Its last round had skipped the site, as one that had not answered in time.

**Cause.** The site had answered at once, and got two new datasets afterwards. A dataset of a failing site was deleted too, which its tasks reported only 4.6 s later, at the round's deadline.
The new plan had to read the healthy site again, in no time. This sequence is inferred from two ordinary queries of that run, which were planned again at that moment.
The first guess, that the checker overlooks the loss of all coordinators, was wrong here: only one was down.

| Option | Outcome |
| --- | --- |
| The coordinator notices a retired dataset at once | Rejected. Most queries at a failing site never notice it, so late plans would become more frequent. |
| The last round asks each site that has changed | Rejected. Ordinary queries have the same fault. |
| A new plan extends the deadline | Rejected [before](../verify-3-incomplete-with-a-healthy-path.md). |
| In the last second, or tenth of the timeout, the query keeps its plan if a complete site has a new dataset | Chosen. The site of the retired dataset, which has not answered until then, is incomplete. |

**Cost.** That site loses its last second. A complete site that needs longer than the remaining time to be read again is still lost.

**Test.** `late_replacement_at_a_failing_site_leaves_a_site_with_a_new_dataset_complete`.
