# A miss inside one person's long run of SNVs is inconclusive

**Found** by the project's own tests after calls-113. One person had an SNV at every fourth base of a periodic sequence, and another ALT at such a position, which 0.4 called absent, had `related_variants`.

**Causes.** Above eight records, one alignment to the run's variation graph decides.

1. In a repeat, the run spanned 1,000 bases, and the graph gives up above 400.
2. Two other fixtures had an SNV at every base. The graph credits a composite with the sum of its records' costs, which for a dense run far exceeds its distance from the reference.

**Fix.** Of a longer run of only substitutions, the records within 50 bases of the query are aligned. The neighborhood includes a whole repeat only because indels move in it, and outside a repeat it ends after 20 bases. And an SNV is related to no run in whose window its ALT does not occur: each tolerance is below a mismatch, so a related SNV must be matched.

**What failed.** The graph of the whole run, from its own budget, is exact and gave "absent". It has 6 million cells for each miss, and a list of misses in that run exceeded its timeout of 10 s in three tests on a busy machine. The 100 bases have about 60,000.

**Limit.** A run of over 400 bases with an indel, and a dense run that has the query's ALT, can still give the reason, as [the bounds](../search-bounds.md) intend.

**Test.** `test_graph_decides_a_miss_in_a_long_run_of_substitutions` and `test_snv_to_a_base_that_a_dense_run_lacks_is_absent`. The three fixtures have their runs again.
