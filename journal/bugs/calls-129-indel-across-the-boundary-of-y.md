# An indel across the end of PAR1 on Y was absent

**Found** from a tester's lead, that its row and its count had different denominators. With `chrY 2781478 ACGT A` in one person's file, that variant was "absent".

**Cause.** A record moves to X only if its whole REF is in the region, but a query moved by its first base. On X the carrier was missing, and the other people were witnesses.

**Fix.** A spelled variant on Y, also a lifted one, moves by the same rule as a record. The same alleles on X are another variant, because the contigs differ after the boundary.

**Test.** `test_indel_across_a_pseudoautosomal_boundary_has_the_counts_of_its_row`.
