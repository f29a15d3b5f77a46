# A deletion was absent although a carrier's call showed it

**Found by** an independent tester of 0.4. It showed with an exome's call of one exon, a deletion in three segments, a passing `0/0` with reads in DV, and a `<DEL>` without END.

**Cause.** Each record was compared alone, over untargeted bases too. Only AD counted as reads, and the interval of an open allele applied only to targets that skip its POS.

**Fix.** For a structural miss, the evaluator joins each person's symbolic calls of one direction into runs that change at least half of the covered bases, and extends a run that ends at a target to the next target. The existing rules for a possible interval then decide. A sole passing `0/0` is possible if DV, RV, PR, SR or AO has reads, or if it has none of them, no CN, and a field that decoding does not know. The 2.5 Mb of an open allele apply to every region, which deleted `open_allele_positions`.

**What failed.** At first AO, FT and PL were unknown fields, so a review found SVTyper's `0/0` without reads inconclusive.

**What lost.** Storing the joined segments at decoding: pieces of a file are decoded independently, a query reads only the records near it, and a dataset's targets can change without a new summary. Treating every sole `0/0` as possible: each person who is split from a cohort has one at every site.

**Cost.** Such a miss needs the carriers of the calls that overlap it, so keys no longer answer it.

Seven steps of rule cases had expected no effect of an earlier allele without an end. Four are inconclusive now, and the others leave that allele out with `min_position`.

**Test.** `test_copy_number_calls.py`, and `test_structural_call_with_reads_and_reference_genotype_is_possible`.

## Segments in different parts

A second tester showed that the first fix joined only the segments of one part of a region. A cache's windows divide a region too, so a repeated query turned "absent". Segments outside the region were never read. A third case showed while fixing those: only a person's 32 longest calls were joined, so a deletion in 100 bins was absent.

**Fix.** A part only notes its *seeds*: the existing segments that a lower bound of the filter could reject. After a miss, the task reads each seed's *reach* with the carriers, and joins once. The reach is the seed, the region of `min_reciprocal_overlap`, the way to `max_position` and `min_end`, and `min_length` on each side. A run must have a seed whose reach its ends overlap, so the verdict does not depend on which task has read what. All calls are joined, and a person who needs over 2 million steps has the variant.

| Option | Why not |
| --- | --- |
| Send each part's segments to the coordinator | Carrier sets of every common deletion would cross the network, and calls outside the region would still be missing. |
| One undivided lookup, as for composites | It builds one block of the whole interval, which for a contig of a joint file is unbounded. |
| A fixed margin of 2.5 Mb | It reads 5 Mb for `min_length: 1000`, and still misses a longer variant. |

**Cost.** Only a miss under such a filter, with a carried segment in its region, pays: its reaches are read a second time, and `min_length: 10000000` reads 20 Mb. Without a seed, the parts no longer need carriers.

**Limit.** A region between two segments, which the caller states to be unchanged, is absent with any filter, as it is without one.

**Test.** `test_segments_are_joined_across_the_parts_of_a_region` and `test_segments_outside_the_region_are_joined`.

`Target::find_open_allele_positions` had outlived its rule. It only kept hot blocks from a gene's feature that starts after the gene, and is deleted.

## Segments that contain a transcript

A third tester found that a gene in two adjacent segments was absent for `transcript_ablation` and `transcript_amplification`. Only the conditions on sizes and ends gave a seed its reach, but those terms need a length too.

**Fix.** With either term, and so with `lof`, a segment's reach includes the transcripts that it overlaps. A run must then have the consequence, so the segments of a partial deletion leave the gene absent.
Beside a condition on size the consequence of a run is still not tested, because only three of its possible spans are tried.

**Cost.** Such a miss reads the segments of each transcript that has one.

**Test.** `test_segments_of_one_person_can_contain_a_transcript`.
