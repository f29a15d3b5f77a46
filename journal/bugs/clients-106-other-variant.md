# VEP's indel was answered as its rsID's SNV, and a frame's END was ignored

**Found** by an independent tester of 0.4. Both gave the verdict of another variant.

**Cause.** A lone `-` allele selected nothing of an rsID, and VEP's `Location` was unread. Python found four columns by name, and no end.

**Fix.** `rs12:NN:-` selects the deletion of as many bases as VEP's location has, and an insertion stays an invalid row. So a row with a true deletion's rsID keeps its answer, and one with an SNV's gets `unknown_identifier`. The list parser gives a frame's ends.

Refusing every such row in the client would have lost the answers for real deletions, because only the service knows what an rsID is.

**The first fix was wrong,** as its tester showed. `rs12:-` removed one anchor base and ignored the length, so it chose the wrong deletion of `TAA>T,TA`, and `rs12:-:A` took a deletion for an insertion. It also refused `-` as a missing value outside VEP's output.

**Test.** `indels_of_vep_with_the_identifier_of_a_substitution` in `tests/lists/cases.toml`, and `test_frame_has_the_end_of_a_symbolic_allele`.
