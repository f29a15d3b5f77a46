# A contig of only unconsulted datasets was not refused

**Found by** a review of the fix of [calls-106](calls-106-people-changed-the-frequency.md). With `people` and `max_carrier_frequency`, a contig that
only datasets without the column have is inconclusive with `no_genotypes`. Without the frequency, it is refused with `no_coverage`.

**Cause.** The scope now keeps those datasets for the frequency, and the target's contigs are checked against the scope.

**Fix.** A contig of the scope has records only if a dataset with the columns has them.

**Test.** `test_contig_of_only_datasets_without_the_column_is_refused` in `test_rare_variants.py`.
