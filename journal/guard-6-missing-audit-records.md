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
