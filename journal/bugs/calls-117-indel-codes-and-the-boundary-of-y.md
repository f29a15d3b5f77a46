# An indel with the codes I and D, and an allele across a boundary of Y

**Found by** an independent tester of 0.4. A deletion was "absent" beside an array's `I>D` at the 3' end of its repeat. A region in PAR1 omitted, without a sign, the carriers of a duplication that starts there on Y and ends beyond it.

**Cause.** Invalid alleles were compared only with the left-aligned span. The region moves to X, where the crossing record has no calls.

**Fix.** A record whose alleles are not bases is related anywhere in the query's repeat. A region on X in a pseudoautosomal region also tests Y for a crossing allele, and names the dataset in `uncounted_datasets`. Its carriers are not added, because the people of the two contigs have different strata. Under a filter or `min_dosage`, it is named only beside the dataset's own hit, and a miss stays inconclusive.

**What failed.** At first the dataset was named even if the query also had the bases after the boundary, where the allele is counted. An existing test showed it.

**A region in the repeat** stayed absent if it lacked the record's position. Decoding now gives a record with `I` or `D` a possible interval: every tandem repeat at its position, with at least two copies of a unit of up to 49 bases. A margin of 49 bases, for a deletion of unknown length, was rejected: it would make regions inconclusive beside every such probe, also outside repeats. The first try had no effect, because the decoder takes any two single letters for an SNV. That path now compares both letters with the codes.

**Cost.** One more read for a region in PAR1 or PAR2, in a dataset whose records on Y reach there.

**Test.** `test_indel_code_is_related_anywhere_in_the_repeat` and `test_region_in_the_repeat_of_an_indel_code_is_not_absent` in `test_search_bounds.py`, and `test_allele_across_a_pseudoautosomal_boundary_is_uncounted_in_its_regions` in `test_uncounted_hits.py`.
