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

**That fix caused a regression,** which its tester found. It left out three kinds of certainly biallelic people, without a sign beside another hit: `1/2` of spelled deletions with different starts, two deletions that are phased in trans,
and an exon's deletion inside that of its gene. Now two nearby calls also add up if they are in trans, for which structural calls keep their phase, or if they share neither a breakpoint nor half of their bases.
A record's hash comes from all its structural ALTs, and no longer from those that a read selects, so its rows can be in different tasks.

**Cost.** A compound heterozygote with two unphased records of nearly one span is inconclusive, and not counted. In a summary of 0.4, so is a phased one, and `1/2` of two types or of spelled alleles.
An exome's call well inside a genome's call of the same deletion counts twice, as in 0.4, because nothing tells it from a nested deletion.
A small variant inside a deletion still adds to it, also if it is another caller's form of that deletion.

**Test.** `test_calls_that_can_be_one_structural_variant_do_not_add_up` and `test_structural_calls_that_certainly_differ_add_up`. The model of `feature_pairs` tries every chain of calls.
