# Variants that are common only among the examined

**Problem.** `carrier_frequency` divides by the people who were examined for a variant. In a dataset of many trio or batch files without gVCF blocks,
those can be only the carrier's own file, so a singleton has a frequency of 1/3, and `max_carrier_frequency` dropped it
([calls-107](bugs/calls-107-singletons-of-merged-files.md)). "No rare `lof`" was then wrong in the query that matters most.

| Option | Why not |
| --- | --- |
| Count everybody as reference | An exome dataset would make every intronic variant rare, so counts of rare variants would be wrong. |
| Keep the variant as rare | The same error, for variants that really are common in a small panel. |
| Add the unexamined people of *all* datasets | A large exome biobank would make every common variant of a small genome dataset possibly rare, and most misses inconclusive. |

**Chosen.** A variant that fails the limit is *possibly rare* if it would pass with the uncovered and missing people of its carriers' datasets as
reference. Those datasets are the ones whose way of calling can have caused the bias. Such a variant is not counted, and gives a miss the reason
`related_variants`.

Finding the unexamined people takes a baseline lookup for each dataset with carriers. It runs only for a variant that all people of those
datasets would bring under the limit, so a really common variant costs one sum.

The older rule for call sets without any reference call stays: their missing calls are reference, and the variant counts as rare. Turning those
into possibly rare variants would have changed hits of 0.4 into inconclusive answers.
