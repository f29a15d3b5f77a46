# Healthy sites were incomplete in a history run on busy cores

**Found by** a verification run of `fedvar history run --duration-s 300 --seed 90417` on 3 cores.

**Symptom.** One query left two sites incomplete although a healthy path to them existed. A run alone on 3 cores passed. With three runs
on the same 3 cores, version 0.2 and the current code each showed it.

**Cause.** The two queries of version 0.2 have the pattern of outage-5: all sites but a stalling one were complete, and all were incomplete
at the deadline. In the current code, datasets of the query were replaced three times. Each new plan read every site again within the
first deadline, and the last had 147 ms. The original run's record is lost, so either cause can have been its own.

**Failed attempts.** A plan on a newer catalog started the timeout again, up to 8 times. The tester of that fix showed that a query could
then last nine times `timeout_s`, against the manual. A bound of twice the timeout has the same fault.

**Fix.** The deadline is fixed. The next plan takes over the results of each complete dataset whose version and tasks are unchanged
(`merge/reuse.rs`), so it reads only the replaced and the unfinished ones. Rows that a worker has summed are kept only if all their
datasets are. The events of a reply are handled before its `DatasetRetired`, because an output is whole only with its summed rows.

**Cost.** A site whose dataset is replaced too late to be read is incomplete, as `timeout_s` states. So is one that had not
finished, or whose rows were in a sum with that dataset. A streaming merge and a frequency pass keep nothing.

**Tests.** `dataset_that_is_replaced_near_the_deadline_leaves_the_other_sites_complete_within_the_timeout` replaces a test that demanded
a complete answer after 11 of 10 s. `summed_rows_in_the_reply_with_a_retired_dataset_are_kept` and
`summed_rows_with_a_replaced_dataset_are_read_again` guard the reuse.
