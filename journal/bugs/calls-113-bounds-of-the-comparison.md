# The comparison of haplotypes gave "absent" beyond its bounds

**Found by** an independent tester of 0.4. There were four cases: a run of over six records, a delins of which the caller wrote a part, a rare pair of common SNVs in one codon, and a shifted indel on an assembly without a reference.

**Cause.** Each bound ended the comparison with "not related".

**Fix.** Each now gives `related_variants` where the data does not decide. [The design file](../search-bounds.md) has the rules and what was rejected.

**Test.** `test_search_bounds.py`.
