# A one-copy deletion of gCNV was biallelic

**Found by** independent testers of 0.4 and 0.5. GATK's gCNV writes `1` with CN 1 for a heterozygous deletion on an autosome. It was hemizygous, had twice its frequency, and met `min_dosage` 2.

**Cause.** CN was read only for a sample without a called allele.

**Fix.** On an autosome, a haploid call with CN on a symbolic record or a segment becomes diploid, and homozygous only with CN 0. X and Y keep the written ploidy.
Summaries with structural call sets are outdated by the same release, so they need no further step.

**Test.** `test_haploid_call_with_a_copy_number_is_diploid_on_an_autosome`. The people model follows the rule, so `feature_pairs` draws it.
