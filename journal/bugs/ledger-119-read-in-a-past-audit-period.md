# A waiting query read a site, and was in none of its audit periods

**Found by** a tester, who exported a site's audit log for consecutive periods, as the manual shows.

**Symptom.** A query waited for another site. The steward read the first period, and then registered a dataset. The query counted three of its carriers, and the next period lacked it too.

**Cause.** A later plan added its sites to the query's record, which has the time of the submission, up to 7 days earlier. Takeovers did the same.

| Option | Verdict |
| --- | --- |
| Move the record to the time of the later plan | The other sites' periods have it already, and would get it twice. |
| Make a search wait for the running queries of its period | Up to 7 days. |
| Always list a second record | Every reader of the whole log would count the query twice. |
| A second record that is listed only if `since` excludes the first | Chosen. |

**Fix.** Before a plan adds sites, a record with those sites and the present time is stored. It has an ID of its own, and names the query in its request, so the store and the backup are unchanged.

**Cost.** One write for a plan that adds a site. An entry's `submitted_at` can be before `since`.

**Test.** `test_site_that_a_query_gains_has_it_in_the_audit_period_of_the_read`.
