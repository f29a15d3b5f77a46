# VEP's indel was answered as its rsID's SNV, and a frame's END was ignored

**Found** by an independent tester of 0.4. Both gave the verdict of another variant.

**Cause.** A lone `-` allele selected nothing of an rsID, and VEP's `Location` was unread. Python found four columns by name, and no end.

**Fix.** `rs12:-` and `rs12:-:T` select a deletion and an insertion, so a row with a true indel's rsID keeps its answer, and one with an SNV's gets `unknown_identifier`. The list parser gives a frame's ends.

Refusing every such row in the client would have lost the answers for real deletions, because only the service knows what an rsID is.

**Test.** `indels_of_vep_with_the_identifier_of_a_substitution` in `tests/lists/cases.toml`, and `test_frame_has_the_end_of_a_symbolic_allele`.
