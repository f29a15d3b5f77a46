# An indel that left-aligns out of an exon is not in that exon

**Found by** the tester of answers, as a lead, and reproduced. A run of T crosses the start of a target. A deletion that is written inside the target left-aligns 10 bases before it.
The variant is "present" with an off-target carrier, and the target's region is "absent".

**Cause.** Regions and coverage use the left-aligned span, as the manual says.

**Open.** No fix was built. A region without a hit would have to read the repeat before its start, in workers and in hot blocks, and relate each indel whose repeat reaches it. About a third of
all regions start inside some repeat, and would pay that read. Coverage by the repeat's span needs the reference wherever a baseline is added to a row.

**Test.** `test_indel_in_a_repeat_across_the_start_of_a_region` in `tests/known_bugs`, which is expected to fail.
