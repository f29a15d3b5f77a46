# A variant that lifts into a pseudoautosomal region of Y was "absent"

Found by an independent tester of 0.4. The chain was synthetic. A dataset has the records of that region on X, and a user's variant moves there, but a lifted one kept the chain's contig.

It now moves by the regions of the assembly to which it is lifted, and is normalized on that X.

Test: `test_variant_that_lifts_into_a_pseudoautosomal_region_is_found`.
