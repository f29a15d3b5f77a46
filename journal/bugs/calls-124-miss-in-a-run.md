# A miss inside one person's long run of SNVs is inconclusive

**Found** by the project's own tests after calls-113. One person had an SNV at every fourth base of a periodic sequence, and another ALT at such a position, which 0.4 called absent, had `related_variants`.

**Cause,** from reading. The run exceeds eight records, and the repeat lets the search reach its bound.

**Open.** The records are all substitutions at other alleles, so the data probably decides. Real genomes rarely have such runs. Three fixtures had them by accident, and now avoid them and keep their expectations.

**Test.** `test_miss_in_a_run_of_substitutions_is_absent`, expected to fail.
