# `c.151_300del` was "absent" beside a deletion of that exon

Found by an independent tester. Reports of an assay of exons name a deletion by its coding bases. A genome's call of it has breakpoints in the introns, and was not related unless the exon was half of it.

**Cause.** The notation was read as HGVS defines it, with exact breakpoints.

**Options.** Refusing it, as `c.151-?_300+?del` is, would have lost the hits of callers that write an exon's own bounds, and would have refused whole lists. Counting the longer call would state more than the notation does.

**Fix.** A `c.` or `n.` deletion or duplication that contains an exon, or its coding part, and has no intronic end gets a second reading: a symbolic allele with unknown breakpoints. Each call of its type over half of its bases is related,
also in a lifted dataset. A genomic spelling, and one with an intronic offset, keep their exact meaning. So does the witness: for an exon of under 50 bases, a caller of small variants suffices.

**Test.** `test_call_with_intronic_breakpoints_is_related_to_its_exon`.
