# `verdict_reasons` showed the records of a withdrawn person

**Found by** an independent tester of 0.4. A summary that predates a withdrawal gave `related_variants` or `filtered` exactly where a record without genotypes was.

**Cause.** `remove_uncounted_evidence` cleared such a record's hit, but not the reasons and possible intervals that it had caused.

**Fix.** It clears those too.

**Test.** `test_sites_only_file_in_an_older_summary_gives_no_reason` in `test_withdrawn_reasons.py`.
