# A protein target was "absent" beside a variant whose effect is unknown

Found by an independent tester of 0.4. Of the 176 protein names that SnpEff gave to deletions with an intronic end, 97 were "absent" beside their carrier. So were the
names of a whole-exon `<DEL>`, of a `<DUP>` in an exon, and of a change of two bases inside a longer MNV.

## Cause

`may_meet_condition` listed the cases in which a variant may match, and everything else was "no match". A variant without a protein edit fell through.
A second cause was behind it: the types that a condition implies were put into the variant filter, so for a missense target no deletion reached the consequences at all.

## Fix

- An `Effect` has the bases whose effect is unknown. If they overlap the target's codons, the variant is possible; a symbolic one only if the target can change the protein's length.
  An allele that contains the whole transcript has a known effect.
- The part of an MNV or a complex allele in the target's codons is tested alone, with its change of length before, in or after that part.
- The implied types now decide only what a file must cover.
- The same mistake was in the terms. A deletion across an edge can be `frameshift_variant`, a gain `inframe_insertion`, a `<CNV>` whatever a loss or a gain is,
  and an in-frame indel inside a codon has the term that bcftools and SnpEff give it.

The alternatives are in [unknown-effects](../unknown-effects.md).

## Tests

`unknown_effects.rs` of `fedvar-consequence`, with the properties `deletion_is_found_by_the_name_of_its_coding_bases` and `mnv_is_found_by_its_own_name_and_by_that_of_each_codon`, and
`test_variant_of_unknown_effect_is_related_to_a_protein_target`.
