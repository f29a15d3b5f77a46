# The ID of an interrupted split list had only its first part

**Found** by an independent tester of 0.4. With `--wait-for-sites`, `--id` gave 10,000 of 12,000 entries as a complete "absent".

**Cause.** Each part printed the advice, and the next was submitted only after it had ended.

**Fix.** All parts are submitted first, and the advice has their joined ID. If the service is busy for a later part, the command says that it must keep running, waits for an earlier part, and prints no ID until all are submitted.

**The first fix caused a wrong count,** as its tester showed: it bypassed the schedule, so a site that failed in one part stayed in the others. The awaited parts now enter the schedule, and a join refuses parts in which one site differs.

**Test.** `test_site_that_fails_in_one_waiting_part_is_in_no_count` and `test_printed_id_of_a_waiting_list_has_every_part` in `tests/clients/test_lost_input.py`.
