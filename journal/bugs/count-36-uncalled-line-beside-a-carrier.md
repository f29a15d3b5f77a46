# Uncalled people were reference as soon as somebody carried the variant

**Found by** the tester of answers. In all-sites VCFs of single patients, one case had `A T 0/1`, and nine controls had `A . ./.` with DP 0 at that base.
`group_by` gave 0 carriers of 9 controls and a frequency of 0, while `people` gave 9 missing controls and no frequency.

**Cause.** To keep lookups equal to rows, absent-12 applied the lines with the ALT `.` only to a variant that does not exist among the query's people.

**Fix.** They apply to every small variant. A row gets the difference from its dataset's baseline, which has had an entry for each such variant since count-27.
A person who is on one of the variant's own lines keeps that line's call.

**Options.** Merging a person's two calls, as before, would let `0/0` on an indel's anchor base replace `./.` on the indel's line, and make a haploid carrier diploid.
Doing so only without a carrier would keep `group_by` and `people` apart.

**Cost.** A variant at such a line needs the sets of people, so a summary reads its larger pages there; not timed. No format changes.

**Tests.** `test_uncalled_line_without_alternate_allele_beside_a_carrier_is_missing` and `test_line_of_the_variant_overrides_a_line_without_alternate_allele` in `test_uncalled_bases.py`.
