# A second pass dropped the rows that start before the region

**Found by** the tester of the core.

**Symptom.** A complete `records` answer lacked the deletions of slow gVCF sites, which were `complete` with `exists: false`. After a
site's short outage, a hot block made a region inside its deletion `absent`. Version 0.2 had the second fault; the fix of outage-5 added the first.

**Cause.** With `early_positions`, a worker listed a gVCF's earlier rows only at those positions. They came from the datasets that had
answered, and went to every later task: a retry of a slow site, or the second fetch of a dataset that had failed the first.

**Fix.** The worker also lists the region's first base, and adds the positions of its own earlier rows. That list also restores the
withdrawn evidence and the related variants before the region, which a second pass had dropped. For workers of 0.2, the coordinator sends
positions only to a dataset whose own rows are among them, and a hot block takes no second answer without a first.

**Cost.** One more read of a single base in a second pass, concurrent with the others.

**Tests.** `early_positions_of_other_datasets_do_not_hide_a_row`, `task_that_is_repeated_during_a_second_pass_keeps_its_rows` and
`hot_block_lacks_a_dataset_that_answers_only_the_second_fetch`.
