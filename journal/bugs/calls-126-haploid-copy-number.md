# A one-copy deletion of gCNV was biallelic

**Found by** independent testers of 0.4 and 0.5. GATK's gCNV writes `1` with CN 1 for a heterozygous deletion on an autosome. It was hemizygous, had twice its frequency, and met `min_dosage` 2.

**Cause.** CN was read only for a sample without a called allele.

**Fix.** On an autosome, a haploid call with CN on a symbolic record or a segment becomes diploid, and homozygous only with CN 0. Y keeps the written ploidy.
So did X at first, and an independent tester showed that a female's `1` with CN 1 was still biallelic there. The decoder does not know the sex, but CN implies it: an ALT with CN 1 or over 2, and REF with CN over 1, become diploid.
A male's triplication is thus read as a female's duplication. CN 0 stays hemizygous: it is biallelic for either sex, and a female then adds one allele instead of two.

**That fix caused two bugs,** which its tester found. A male's `<CNV:TR>` on X became heterozygous, although its CN is a ratio of lengths. A repeat now keeps its written ploidy (`test_male_repeat_expansion_on_x_is_hemizygous`).
His triplication was heterozygous also with `sex_column`, so `min_dosage` 2 was inconclusive.

**The sex now decides.** A carrier's call keeps the fact `WidenedCarrier` or `NoCopies`, and `Call::get_genotype_for_ploidy` makes the first hemizygous for a male, and the second homozygous for a female.
Stored counts never answer for a dataset with sexes, so they needed no change. Reference calls get no fact, which would be on every male of every line.
In a pseudoautosomal region the rule of the autosomes applies. The decoder knows those regions only from the length of X in the reference, as `summarize` does, so without a reference CN 0 stays hemizygous there.

A summary of 0.4 keeps the wrong counts until it is written again, which the upgrade steps name.

**Test.** `test_sex_decides_the_ploidy_that_a_copy_number_leaves_open`, `test_pseudoautosomal_call_without_copies_is_homozygous`, `test_haploid_call_with_a_copy_number_is_diploid_on_an_autosome` and `test_copy_number_gives_the_ploidy_of_a_haploid_call_on_x`. The people model follows the rule, so `feature_pairs` draws it.
