# A one-copy deletion of gCNV was biallelic

**Found by** independent testers of 0.4 and 0.5. GATK's gCNV writes `1` with CN 1 for a heterozygous deletion on an autosome. It was hemizygous, had twice its frequency, and met `min_dosage` 2.

**Cause.** CN was read only for a sample without a called allele.

**Fix.** On an autosome, a haploid call with CN on a symbolic record or a segment becomes diploid, and homozygous only with CN 0. Y keeps the written ploidy.
So did X at first, and an independent tester showed that a female's `1` with CN 1 was still biallelic there. The decoder does not know the sex, but CN implies it: an ALT with CN 1 or over 2, and REF with CN over 1, become diploid.
A male's triplication is thus read as a female's duplication. CN 0 stays hemizygous: it is biallelic for either sex, and a female then adds one allele instead of two.

**That fix caused two bugs,** which its tester found. A male's `<CNV:TR>` on X became heterozygous, although its CN is a ratio of lengths. A repeat now keeps its written ploidy (`test_male_repeat_expansion_on_x_is_hemizygous`).
**Open:** his triplication is heterozygous also with `sex_column`, which corrects only `allele_number`, so `min_dosage` 2 is inconclusive (`test_male_triplication_on_x_is_hemizygous`, expected to fail).
The fix stays, because the old bug gave a wrong "present" for a female's duplication, and this one gives no wrong verdict. A fact on the widened call, which the division by sex undoes, is untried.

A summary of 0.4 keeps the wrong counts until it is written again, which the upgrade steps name.

**Test.** `test_haploid_call_with_a_copy_number_is_diploid_on_an_autosome` and `test_copy_number_gives_the_ploidy_of_a_haploid_call_on_x`. The people model follows the rule, so `feature_pairs` draws it.
