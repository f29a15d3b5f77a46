# A frameshift was "absent" if its caller wrote a long in-frame deletion and an insertion

Found by an independent tester. `c.58_88delinsCTT`, written as a deletion of 30 bases and an adjacent insertion of 2, was inconclusive, but its name `p.Thr20LeufsTer22` was "absent".

## Cause

A composite took only the variants within 20 bases of the target. For a variant that suffices, because further changes do not alter whether a haplotype contains it. A protein name depends on the whole composite.

## Fix

| Option | Result |
| --- | --- |
| Relate each in-frame indel at the codon | A common deletion would make every frameshift there inconclusive. |
| Take the variants within 70 bases | Misses two long deletions in a row. |
| Take those within 413 bases, the longest composite | Exact, but in a large cohort ten times as many rows divide the people, for each miss. |
| Extend the 20 bases by each indel or MNV that is in them and spans three bases or more | Built first. A variable repeat 13 bases away then joined whole, and a missense target that had been absent in 0.05 s was inconclusive after 5 s. |
| The same, for those within 10 bases of the target or of another such allele, up to 413 | Chosen, for protein targets. A repeat that near was already compared whole. |

A chain that starts with SNVs still ends after 20 bases, as the manual says. The keys and the blocks of 413 further bases on each side are loaded.

## What the model still shows

In 25,600 queries on eight genes, the tester's model has five "absent", against 20 in the first four genes before. Four are of a person with two lines that normalize to one variant, as the same unit deleted twice from one repeat.
The service reads such lines as one call written twice. In the fifth, the model takes a new stop for `lof` although it follows an insertion in the old stop codon.
With the search limited to the target's own bases, a sixth is a residue between two insertions, which the model takes for changed.

Test: `test_frameshift_beyond_a_long_deletion_in_cis_is_related`.
