# A stale site was missing from `stale_sites`

**Found by** an independent tester's history of 0.5, in two ways. Each gave a complete "absent" from stale data, without a sign.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A site answers a probe during its outage, and the query is planned again | The age was only in the first plan, and the next one reused the result | Each probed result has its site's age. |
| With `people` and `max_carrier_frequency`, a site without the column gives only frequencies | The frequency pass kept no ages | It passes each site's age on, and one function gives a site's age. |

**Test.** `test_result_of_a_probe_keeps_its_age_in_the_next_plan` and `test_site_that_gives_only_frequencies_is_named_as_stale` in `test_stale_data.py`.
