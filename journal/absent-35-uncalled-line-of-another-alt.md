# An uncalled region of an all-sites VCF was "absent" beside somebody else's variant

**Found by** the tester of the fixes for evaluation. The selected people had `./.` at every base of an exon, in which another person had an SNV.

**Cause.** Only lines with the ALT `.` showed that a base had no call. For a filter such as `INDEL`, structural coverage alone supported "absent".

**Fix.** Beside such a line, the uncalled lines of small variants count too. If the filter keeps a small type that the people's files cover, those bases support no type.

**Open.** Another ALT at the SNV's own base is still "absent", because a person who is missing on one ALT's line is unlisted for every other. No fix was built: the general rule would change the counts at every
multiallelic site, and a rule for all-sites files alone needs the lines beside the variant, which a lookup does not read.

**Tests.** `test_uncalled_region_with_a_variant_of_somebody_else_is_inconclusive` in `test_implied_lines.py`, and the expected failure `test_other_alternate_allele_at_an_uncalled_base`.
