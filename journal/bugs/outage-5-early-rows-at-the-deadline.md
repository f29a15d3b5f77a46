# One hung site made every site incomplete

**Found by** the tester with the history checker.

**Symptom.** The rows of a region that starts inside a deletion, beside a gVCF dataset and one hung site, ended with every site
incomplete and no row.

**Cause.** A row that starts before the region needs the gVCF's callability at its start, which takes a second pass. Only the row merge
found that out. It starts after the last site has ended, here at the deadline, and it restarted every dataset.

**Fix.** The batches of the complete sites are searched for such rows before the merge: when all sites have ended, or from three
quarters of the timeout on. If a second pass is needed, the open sites are given up, and only the datasets that lack a position are read again.

**Options.** A second pass after each site's arrival would give slow sites the whole timeout. It needs a version of the positions for
each dataset, and can read a gVCF once for each site.

**Failed attempt.** The first test passed without the fix. It showed the bug only once the healthy site had `cache_ttl_s` 0.

**Cost.** In such a query, a slow site has three quarters of the timeout.

**Test.** `hung_site_leaves_time_for_rows_that_start_before_the_region`.

## Found by the tester of this fix

A site that answered after 8 of 10 s was given up, although version 0.2 waited for it. A gVCF site with a latency of 3 s had too
little time for its second pass.

The search now runs as sites complete, at most every 200 ms, and gives up no site. The positions only grow, and a dataset is read
again when it lacks a new one. This replaces the cost above: a gVCF can be read once for each late site that adds a position, and
its site is incomplete if that read does not end within the timeout.

Tests: `site_keeps_its_whole_timeout_during_a_second_pass` and `late_site_adds_a_row_that_starts_before_the_region`.

## A late site's second pass

A site that answered shortly before the deadline could still start a second pass that left the healthy gVCF sites incomplete. The
results that a second pass discards are now kept. If it does not end in time, they are restored and the late site is incomplete,
unless that leaves fewer complete sites. The kept batches are outside the query's row buffer, and at most as large.

Test: `late_site_is_incomplete_if_its_second_pass_does_not_end`.
