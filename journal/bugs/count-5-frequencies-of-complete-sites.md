# A frequency filter used a site that the answer called incomplete

**Found by** the tester of the known limits, who killed a site between the two passes. The answer had a common row and lacked a rare one.

**Cause.** The common variants were fixed after the first pass.

**Fix.** If the second pass has more failed sites than the first, both run again without them. The set only grows, so this ends. A hung site fails
only at the deadline, so the second pass leaves a quarter of the remaining time while several sites remain. Without time, every site is
incomplete, which is still exact.

**Options.** Ending as `failed` is simpler, but loses the healthy sites' answer.

**Cost.** Such a query reads the healthy sites twice, and its second pass has 75% of the time that it had.

**Test.** `frequency_filter_ignores_a_site_that_fails_after_the_frequency_pass` in `fedvar-query`, for a refusing and a hung site. It fails when
the repetition is switched off.
