# Three wrong absents after the general rules

Each was a target or an allele to which an existing rule had not been applied.

## absent-71: a symbolic allele in its repeat

**Found by** the structural oracle: 13 of 80 runs on new seeds. A spelled deletion is in every region of its repeat, and the same deletion as `<DEL>`, or as
two breakends, was absent beside its written span. Duplications had the same fault.

| Option | Outcome |
| --- | --- |
| Move the oracle's region | It was done first, and hid the fault. Undone. |
| Left-align symbolic alleles | Rejected. Their POS is their identity for users, and an imprecise call is not equal to its shifted form. |
| Treat the repeat as CIPOS and CIEND | Rejected. 44% of random deletions have one base of homology, and such an interval meets every limit on ends and overlaps, so a search by reciprocal overlap would be inconclusive near most deletions. |
| One possible interval over all placements | Rejected. It would also apply inside the written span, where the row decides. |
| A possible interval for each flank, with the variant's length | Chosen. A filter or a structural query is tested with the placement that suits it best. |

The oracle now also asks for both ends of the repeat. Its imprecise record has another length and no CIPOS, so only its own span can be required.

**A fault that the fix exposed.** The stand-in variant of a possible interval had the REF `N`, which contradicts a reference, and was therefore related to every
structural query that it overlapped. It now has the reference base.

**A fault of the fix.** `feature_pairs` found that a query for the symbolic allele itself, with a filter that hides its carriers, was related to its own flank.
Its row now decides the variant queries near its written position.

## absent-72: a protein target

It was answered as a region, which needs a witness at only some base, and is absent if a filter hides its carriers. It stands for a few variants, so it now has
their rules. A witness for each base suffices, and it need not be one person: every variant of the codon changes some base, at which somebody is reference.
Requiring only the bases that can give the change was rejected, because a codon has several such sets, and the gain is a rare "absent".

## absent-73: an allele without an end

A filter by consequences reads only the bases where its terms can occur, so it never met a `<DEL>` without END in an intron.

| Option | Outcome |
| --- | --- |
| Read the introns | Rejected. They are about 95% of a gene. |
| A possible interval for every query | Rejected. Nothing bounds it, so one such record would make the rest of its contig inconclusive. |
| A possible interval of 2.5 Mb that only such a filter uses, if the allele starts in its gene or its region | Chosen. The filter then agrees with the same region without it. |

## Further seeds

**The oracle with small variants** passed 863 of 880 runs on seeds 201 to 220. The other 17 are one locus of seed 218, which is [absent-74](absent-74-and-76.md).
The reference has `CACTCGAT CCCGAA GGAGGAGGAGGAG`, the middle part becomes `GAAGGAAG`, and the five edits of one alignment were absent.

**`feature_pairs`** on seeds 201 to 260 differed from its model in these ways. It reports only the first field that differs.

| Difference | Seeds | State |
| --- | --- | --- |
| With `pass_only` and the reason `filtered`, the model expected null counts or no groups. | Many | The model was wrong, and is corrected. |
| The model counted a gVCF's blocks for structural variants that its call set does not cover. | 222 | The model was wrong, and is corrected. |
| The service counts one person fewer as called for structural variants. | 221, 224 | The model was [wrong](absent-75-and-count-49.md). |
| A region has `related_variants`, or one of its datasets is not absent. | 211, 215, 233, 248, 255, 259 | [Explained](feature-pairs-differences.md). |
| An inconclusive answer has other reasons. | 214, 242, 248 | [Explained](feature-pairs-differences.md). |
