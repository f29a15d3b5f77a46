# An indel that left-aligns out of an exon is not in that exon

**Found by** the tester of answers, as a lead, and reproduced. A run of T crosses the start of a target. A deletion that is written inside the target left-aligns 10 bases before it.
The variant is "present" with an off-target carrier, and the target's region is "absent".

**Cause.** Regions and coverage use the left-aligned span, as the manual says.

**Open.** The specification requires this answer. A variant is in a region if its left-aligned span overlaps it, and the cases `indel-left-alignment` (regions 53-99 and 101-149) and
`long-insertion-in-large-file` (2400-2600) expect `"exists": false` for a region in which a carried indel is written. A fix that gave such regions the reason `related_variants` was built, and failed those three queries.
No rule separates them from the reported input, so a fix needs a decision to change them.

**Test.** `test_indel_in_a_repeat_across_the_start_of_a_region`, which is expected to fail.
