# An allele without an end in skipped bases, and a disputed count

## absent-75

The fix of [absent-73](absent-71-to-73.md) put the start of the target's span into the consequence filter, so a gene's `cds` or `exon` without that filter never met a
`<DEL>` without END in an intron. The span now belongs to the target, and each task gets the positions at which such an allele counts.

| Question | Option | Outcome |
| --- | --- | --- |
| Which targets? | Only a gene's features | Rejected. A BED file of the same exons, and the echoed `regions`, would be "absent". |
| | Every target, from its first region or gene | Chosen. A list can therefore be inconclusive although each of its regions is absent by itself. |
| Which alleles? | All that start in the span | Rejected. In the bases that are read, the row decides, and a person without a call would prevent "absent". |
| | Those in skipped bases; with a filter by consequences, all | Chosen. A row's consequence is that of its first base, so it decides nothing there. |

A gene with one coding interval after its start is one region, which a hot block could answer. It now uses tasks, because a block lacks the alleles before it.

An allele that starts before the target's span still leaves it "absent", for the reason that absent-73 gives.

## count-49

The service was right. In seed 224 of `feature_pairs`, one column has a called reference block under a segment with `.:4`, and within a column, missing overrides called.
The model applied that rule too, unless the dataset declared only structural types. It then also took the column's state for small variants, which has no segments.
Seed 221 passes since the model counts blocks only for the classes of their call set.
