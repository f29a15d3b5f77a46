# A paused coordinator ends its query as partial at healthy sites

**Found by** the tester of the core. A coordinator was paused for 12 s while it ran a query that had no ID yet, so no peer took it over. The query was partial, although its site answers in 1 s. Version 0.2 has it too.

**Cause.** The deadline counts the pause, and expires on resumption before the workers' replies are read.

**Open.** No fix was tried. The answer is not wrong, because it names the sites. Running the query again would exceed `timeout_s`, which clients rely on.

**Test.** `test_healthy_site_is_complete_after_a_pause_of_the_coordinator`, an expected failure.
