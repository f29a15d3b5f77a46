# An edit that only another cost model aligns was "absent"

**Found by** an independent tester of 0.4. 17 of 79,866 edits of other optimal alignments were absent. All came from a mismatch of 5 and a gap of 5 + 3n.

**Cause.** None of the four cost models had both a dear opening and a dear extension.

**Fix.** That model is the fifth. No fix is complete, because any edit lies on some alignment, and the manual says so.

**Cost.** A fifth more alignments for an unrelated composite.

**Test.** `test_edit_of_an_alignment_with_dear_gap_extensions_is_related` in `test_search_bounds.py`.
