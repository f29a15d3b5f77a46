# Healthy sites were incomplete in a history run on busy cores

**Found by** a verification run of `fedvar history run --duration-s 300 --seed 90417` on 3 cores.

**Symptom.** One query left two sites incomplete although a healthy path to them existed. A run alone on 3 cores passed. With three runs
on the same 3 cores, version 0.2 and the current code each showed it.

**Cause.** The two queries of version 0.2 have the pattern of outage-5: all sites but a stalling one were complete, and all were incomplete
at the deadline. In the current code, datasets of the query were replaced three times. Each new plan read every site again within the
first deadline, and the last had 147 ms. The original run's record is lost, so either cause can have been its own.

**Fix.** A plan on a newer catalog starts the timeout again, as a takeover does, up to 8 times.

**Cost.** Such a query can last longer than `timeout_s`.

**Test.** `dataset_that_is_replaced_near_the_deadline_leaves_no_site_incomplete`.
