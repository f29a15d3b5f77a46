# watches-114: a watch timed out at every evaluation, and a waiting query in every round

**Found by** an independent tester of 0.5, at a healthy site with a cap of 10, a latency of 150 ms and 30 plain files.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Fifteen watched variants gave no event and no error, and read the site for ever. Each variant's own query took 2 s. | They are one list, which kept the timeout of 10 s. Its class is batch, for which no reader reported a queue, so the timeout never grew. | The timeout [grows while the site works off reads of any class](limits-109-progress-without-an-ended-task.md). Each query for which a site still lacks time multiplies that watch's next timeout by 4, up to an hour. From the second, the watch has the error `incomplete_sites`. |
| A list that is complete in 25 s ended partial with `wait_for_sites` and `timeout_s` 60. | Rounds of 10 s and 20 s were aborted, and each was followed by an equal pause, which is meant for a site that fails late. | A round's timeout grows in the same way, up to the query's own. A lack of time causes no pause. |

Halving the list was rejected: 15 users with one variant each had the same failure. The timeout of a large query, 600 s, was rejected for the first attempt, because a site without a reader would keep all of the owner's other events waiting.

**Cost.** The owner's other events waited while such an evaluation ran, until [watches-117](watches-117-long-evaluation-delays-others.md).

**Tests.** `test_evaluation_that_outlasts_the_default_timeout_gives_an_event` and `round_of_a_waiting_query_awaits_a_site_that_advances_until_its_timeout`.
