# A one-copy deletion of gCNV was biallelic

**Found by** independent testers of 0.4 and 0.5. GATK's gCNV writes `1` with CN 1 for a heterozygous deletion on an autosome. It was hemizygous, had twice its frequency, and met `min_dosage` 2.

**Cause.** CN was read only for a sample without a called allele.

**Fix.** On an autosome, a haploid call with CN on a symbolic record or a segment becomes diploid, and homozygous only with CN 0. Y keeps the written ploidy.
So did X at first, and an independent tester showed that a female's `1` with CN 1 was still biallelic there. The decoder does not know the sex, but CN implies it: an ALT with CN 1 or over 2, and REF with CN over 1, become diploid.
A male's triplication is thus read as a female's duplication, unless `sex_column` caps it at one allele. CN 0 stays hemizygous: it is biallelic for either sex, and a female then adds one allele instead of two.
A summary of 0.4 keeps the wrong counts until it is written again, which the upgrade steps name.

**Test.** `test_haploid_call_with_a_copy_number_is_diploid_on_an_autosome` and `test_copy_number_gives_the_ploidy_of_a_haploid_call_on_x`. The people model follows the rule, so `feature_pairs` draws it.
