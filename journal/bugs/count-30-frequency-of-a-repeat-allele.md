# A repeat allele had carriers and the frequency 0

**Found by** the tester of structural variants, as a regression of absent-32. Five of six genotyped people carried `<STR20>`, and `max_carrier_frequency` listed it as rare.

**Cause.** A single-sample file of a repeat genotyper covers nothing, so its carriers are off target. The people of any dataset that covers structural variants are the denominator.

**Fix.** A symbolic repeat allele with an off-target carrier has the frequencies `null`, in counts, rows and groups. `max_carrier_frequency` keeps it, like any variant of unknown frequency.

**Options.** With the calls on target, only carriers would be in the denominator, and a rare expansion would be filtered out as common. Undoing absent-32 makes large deletions "absent".

**Cost.** The rule applies when a document is rendered, so also to stored answers. Without an off-target carrier,
the people of other structural callers are in the denominator, as in version 0.2.

**Test.** `test_repeat_allele_with_off_target_carriers_has_no_frequency` in `test_structural_calls.py`.

## Open: spelled alleles

**Found by** the tester of summaries. A repeat allele that TRGT spells out had three carriers and the frequency 0 beside one file of a structural caller.

**Cause.** The rule tests the ALT, and an answer does not say that a row came from a record with TRID.

**Options.** No fix was attempted. It needs that mark in summaries and task answers. Masking every insertion with an off-target carrier would remove the right frequencies of exomes beside genomes.

**Test.** `test_frequency_of_a_spelled_repeat_allele`.
