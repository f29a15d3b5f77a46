# An uncalled region of an all-sites VCF was "absent" beside somebody else's variant

**Found by** the tester of the fixes for evaluation. The selected people had `./.` at every base of an exon, in which another person had an SNV.

**Cause.** Only lines with the ALT `.` showed that a base had no call. For a filter such as `INDEL`, structural coverage alone supported "absent".

**Fix.** Beside such a line, the uncalled lines of small variants count too. If the filter keeps a small type that the people's files cover, those bases support no type.

**Another ALT at the SNV's own base** was "absent" too, because a person who is missing on one ALT's line is unlisted for every other. A lookup without a call now also takes the other small variants at its position as its lines.
If nobody then has a genotype, the dataset does not support "absent". Resident keys and hot blocks leave such a lookup to the blocks.

**Options.** Counting those people as missing would change the counts at every multiallelic site, and rows would need the people of each such site. Doing so only if nobody is called would keep the counts of groups from adding up.
The counts therefore keep their definitions. Unlike a variant's own uncalled line, such a base does not overrule another dataset's unlisted people, which the rule case `one-dataset-without-calls` requires.

**Cost.** A field of protocol 3, so a node of version 0.2 still answers "absent".

**Tests.** `test_uncalled_region_with_a_variant_of_somebody_else_is_inconclusive` in `test_implied_lines.py`; `test_other_alternate_allele_at_an_uncalled_base` and
`test_person_without_a_line_at_an_uncalled_base_is_reference` in `test_region_start.py`.
