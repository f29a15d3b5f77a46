# A Beacon range with `referenceBases=N` missed a spelled deletion

**Found by** the tester of answers. `start=4000&end=7000&variantType=DEL&referenceBases=N` gave `exists: false` over a carried, spelled deletion of 600 bases. Clients of Beacon v1 send that `N` with each structural query.

**Cause.** Only a bracket dropped placeholder alleles. Elsewhere `N` was a pattern of one base.

**Fix.** Range and gene queries with a type drop them too. They stay patterns beside `SNV`, `MNV` and `INDEL`, and in a pair with `-`, which spells an indel of one base.

**Cost.** `variantType=INS&alternateBases=N` in a range now finds insertions of any length, and likewise for deletions. `variantMaxLength=1` limits them.

**Test.** The rule case `beacon-placeholders-in-a-range`.
