# The test suites run in turn

With nextest and pytest together, a 32-core machine with 26% steal time had a load average of 250, and five tests failed for reasons of timing.

- Two page tests read the page before a query or the creation of a watch had ended. They now wait for it.
- The search for planted markers read the first 4 MiB of a debug log, which probably grew past that size. It now reads a log whole.
- `test_data_in_memory_answers_during_an_outage[throttle]` and `test_coordinator_with_a_low_disk_takes_over_no_query` got `partial`. Both set `max_read_duration_s` to 1, and both pass alone. Their cause is not established.

`scripts/test` now starts pytest after nextest, which makes it slower. The model of `feature_pairs` takes 500 s of CPU time, so that test has a timeout of 40 minutes.
