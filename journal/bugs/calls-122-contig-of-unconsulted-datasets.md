# A contig of only unconsulted datasets is not refused (open)

**Found by** a review of the fix of [calls-106](calls-106-people-changed-the-frequency.md). With `people` and `max_carrier_frequency`, a contig that
only datasets without the column have is inconclusive with `no_genotypes`. Without the frequency, it is refused with `no_coverage`.

**Cause.** The scope now keeps those datasets for the frequency, and the target's contigs are checked against the scope.

**Not fixed.** No answer is wrong. The check needs the contigs of the datasets that have the columns.

**Test.** `test_contig_of_only_datasets_without_the_column_is_refused` in `test_rare_variants.py` is expected to fail.
