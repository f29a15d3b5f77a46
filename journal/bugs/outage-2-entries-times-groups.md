# Entries times groups had no limit

**Found by** the tester of access and input limits, and the tester of answers.

**Symptom.** 10,000 variants in 3,000 groups exhausted every coordinator. In 144 groups, the complete document gave 429 at every read.
25 exons of 75,000 people by six columns timed out, and took 1 GiB for each thread of the worker.

**Cause.** Each dimension had a limit, and the products had none. A worker intersected every group with every value, and then tested
every person for every group. The size estimate of a reply ignored groups, so a reply could exceed a message and be retried until the
timeout. A body above the whole response budget could never be admitted.

**Fix.**

- A worker computes one group index for each person, checks the limits, and reserves memory before it builds any bitmap. The order
  of the groups is unchanged, because a coordinator adds the results of old and new workers by index.
- The coordinator checks entries times groups at each dataset's first output. It accounts for the outputs that it keeps, for each
  query and over all queries. Large documents are rendered one at a time.
- A result that exceeds a message makes its site incomplete at once. One oversized body is admitted at a time.

**Options.** The catalog could hold each column's number of values, for a refusal during planning. Their product overestimates
correlated columns, and registered datasets lack it. A query that exceeds a limit within its `wait` has read sites, so it is committed
for the audit log, released, and then refused.

**Cost.** Queries above the limits in the manual are refused. A task with many groups partitions the people twice. A coordinator of
version 0.2 cannot decode a new worker's refusal, and ends such a query as partial at its timeout.

**Tests.** `result_limits.rs`, `groups_are_sorted_by_the_indexes_of_their_values` and `reservation_above_the_budget_is_admitted_one_at_a_time`.

## Found by the tester of this fix

| Symptom | Cause | Fix |
| --- | --- | --- |
| Five grouped lists that waited for a hung site made other users' lists get 429 or fail. | Each reserved the memory of its merge at its first output, from a budget without shares. | A merge waits for a budget of its own after the last output. One user's outputs get 512 of the 640 MiB. |
| The groups of a failed site made a query `too_large`. | `fail_site` left them in `OutputBudget`. | It removes them and returns their memory. |
| Two hung sites made a healthy site incomplete. | Their tasks held the worker's group memory during their reads. | A site that holds nothing can overdraw the budget by what sites without progress for 2 s hold. |

**Cost.** A coordinator can use 128 MiB more, and a worker 1 GiB more. The overdraft has that limit because slow sites look like
hung ones.

**Tests.** `grouped_lists_that_wait_for_a_site_leave_memory_for_other_merges`,
`groups_of_a_failed_site_do_not_count_against_the_limit` and `site_overdraws_the_memory_of_hung_sites`.

## Any number of hung sites

The tasks of a silent site now give their group memory back while another site waits for it (`task/preemption.rs`), and start again when
their site answers, or after 30 s. The reader's own silence separates a hung site from a slow one, which the budget cannot do, so the overdraft
stays for slow sites. A reservation around the evaluation alone was rejected: the pending answers of a task hold bitmaps for each group too.

Cost: a preempted task repeats its reads. Six sites that keep answering, each too slowly to finish its largest task, still delay others.
`site_gets_memory_beside_any_number_of_hung_sites` replaces the expected failure. It runs the real budget and the preemption with model tasks.

`site_gets_memory_beside_six_slow_sites` shows the remainder with model tasks, as an expected failure. The six hold three times the budget,
which is the limit of the overdraft. Preempting a task whose site still answers would repeat its reads without end beside steady load,
and so turn the others' delay into that site's failure. This was not implemented, and not reproduced with real workers.
