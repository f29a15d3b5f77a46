# Symbolic calls of under 50 bases, and of unknown types, were related to nothing

**Found by** the tester of clients: `<INV>` or `<INS>` of 40 bases, `<TDUP>` and `<GAIN>` were "absent" in HGVS with exactly their span.

**Cause.** A small query was compared only with deletions, and an unknown type only with its own name.

**Fix.** A substitution is related to an inversion, and a short insertion to a symbolic one of similar length. The first rule for unknown types
compared spans, and still missed a duplication, which is spelled as an insertion; it now uses the rule for a `DUP`.

**Cost.** A small variant is inconclusive beside such a call even if the call is another variant.

**Test.** The rule case `short-symbolic-calls`, which fails with the binary of 0.2.
