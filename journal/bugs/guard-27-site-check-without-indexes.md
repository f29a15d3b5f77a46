# A move and `site check` passed without indexes or summaries

**Found by** a tester of the operator's tools.

**Symptom.** A site moved to a copy without its `.tbi` or `.fvs` files. Every answer was partial, and `site check` passed.

**Cause.** The check read only a dataset's variant file.

**Fix.** It also reads that file's index and summary, and a sample sheet with queryable columns. It remains a sample of one file in each of
up to four datasets.

**Cost.** A dataset takes up to 16 reads instead of 4. The total stays at 16, except at a worker of 0.2, which reads each object four times.
A sheet that was edited after its registration fails the check, as it does the queries that read it.

**Regression.** A second tester found that these reads exceeded the timeout of 15 s at healthy sites: at a latency of 1 s, or of 250 ms with a
worker of 0.2. The timeout is now 15 s for each object, up to 60 s. An interrupted check reserves its permit for up to 45 s longer.

**Tests.** `test_site_check_and_move_need_each_kind_of_object_that_queries_read`, `test_site_check_and_move_pass_at_a_latency_of_one_second`.
