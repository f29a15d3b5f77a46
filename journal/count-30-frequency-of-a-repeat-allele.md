# A repeat allele had carriers and the frequency 0

**Found by** the tester of structural variants, as a regression of absent-32. Five of six genotyped people carried `<STR20>`, and `max_carrier_frequency` listed it as rare.

**Cause.** A single-sample file of a repeat genotyper covers nothing, so its carriers are off target. The people of any dataset that covers structural variants are the denominator.

**Fix.** A symbolic repeat allele with an off-target carrier has the frequencies `null`, in counts, rows and groups. `max_carrier_frequency` keeps it, like any variant of unknown frequency.

**Options.** With the calls on target, only carriers would be in the denominator, and a rare expansion would be filtered out as common. Undoing absent-32 makes large deletions "absent".

**Cost.** The rule applies when a document is rendered, so also to stored answers. It does not apply to TRGT's spelled alleles, which other callers report as indels. Without an off-target carrier,
the people of other structural callers are in the denominator, as in version 0.2.

**Test.** `test_repeat_allele_with_off_target_carriers_has_no_frequency` in `test_structural_calls.py`.
