# A deletion was absent although a carrier's call showed it

**Found by** an independent tester of 0.4. It showed with an exome's call of one exon, a deletion in three segments, a passing `0/0` with reads in DV, and a `<DEL>` without END.

**Cause.** Each record was compared alone, over untargeted bases too. Only AD counted as reads, and the interval of an open allele applied only to targets that skip its POS.

**Fix.** For a structural miss, the evaluator joins each person's symbolic calls of one direction into runs that change at least half of the covered bases, and extends a run that ends at a target to the next target. The existing rules for a possible interval then decide. A sole passing `0/0` is possible if DV, RV, PR, SR or AO has reads, or if it has none of them, no CN, and a field that decoding does not know. The 2.5 Mb of an open allele apply to every region, which deleted `open_allele_positions`.

**What failed.** At first AO, FT and PL were unknown fields, so a review found SVTyper's `0/0` without reads inconclusive.

**What lost.** Storing the joined segments at decoding: pieces of a file are decoded independently, a query reads only the records near it, and a dataset's targets can change without a new summary. Treating every sole `0/0` as possible: each person who is split from a cohort has one at every site.

**Cost.** Such a miss needs the carriers of the calls that overlap it, so keys no longer answer it. A region is examined part by part, so segments that only different tasks see are not joined.

Seven steps of rule cases had expected no effect of an earlier allele without an end. Four are inconclusive now, and the others leave that allele out with `min_position`.

**Test.** `test_copy_number_calls.py`, and `test_structural_call_with_reads_and_reference_genotype_is_possible`.

**Open.** A second tester showed that a cache's windows divide a region too, so a repeated query turns "absent", and that segments outside the region are not joined. One undivided join after a miss is the fix to try. `tests/coverage/test_remaining_cases.py` shows it.
