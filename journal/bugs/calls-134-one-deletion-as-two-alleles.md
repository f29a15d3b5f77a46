# One heterozygous deletion met `min_dosage` 2

**Found by** an independent tester of 0.5. A deletion that two callers report with other ends, or that is written as its two breakends, made its carrier biallelic.

**Cause.** `sum_dosages` added every row of a person.

**Fix.** A person's certain dosage is that of their small variants, and the highest sum of structural calls that are over 100 bases apart. A breakend reaches to its mate on the same contig.
The ALTs of one record, as in `1/2`, count together, so `RecordCopies` is now on all structural ALTs, and not only on those of one symbolic type. All calls still add to the highest possible dosage, so such a miss is inconclusive.

| Other design | Why not |
| --- | --- |
| A row adds nothing if an earlier row of that person covers its start | It needs no state, but nearby insertions and mates can be in another part, so the answer would depend on the tasks. |
| The highest dosage of each group of related calls | A later call can join two groups, so nobody's calls could be dropped before the end. The chosen sum never falls, and a person who has reached the dosage keeps no calls. |
| Add the calls of one call set | Breakends, and files that join several callers, have one. |

**Cost.** A real compound heterozygote with two overlapping structural records is inconclusive, and not counted. In a summary of 0.4, so is `1/2` of two types or of spelled alleles.
A small variant inside a deletion still adds to it, also if it is another caller's form of that deletion.

**Test.** `test_calls_that_can_be_one_structural_variant_do_not_add_up`. The model of `feature_pairs` tries every chain of calls.
