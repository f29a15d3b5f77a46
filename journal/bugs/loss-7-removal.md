# A removal dropped the only copies

**Found by** the tester of the operator's tools.

**Symptom.** While one voter refilled its disk, a second one was stopped and removed. The command succeeded, and most queries gave 410.

**Cause.** The removal waited only for segments with a reachable copy.

**Fix.** Before the demotion, and at each poll after it, every segment of the leaving member needs an intact copy at another
reachable member that has reported its files. If that copy can be made, the removal waits; otherwise it is refused.
`declare-lost` is the way out: it reports the member's copies as missing, with commands that 0.2 has too. If the member returns,
it reports them again, and the other holders fetch the frames that they had given up.

**Options.** Counting only voters with all of their copies as ready would miss a copy that is truncated at a ready voter.
Correcting a single bit through the CRC would spare some removals their `declare-lost`, but lets some larger damage pass as a wrong answer.

**Cost.** Some removals need `declare-lost` first.

**Tests.** `stopped_holder_of_the_only_intact_copy_is_not_removed` and
`holder_that_is_declared_lost_is_removed_and_restores_its_frames_if_it_is_added_again`.

## The first fix gave up intact results

**Found by** the tester of this fix.

**Symptom.** One holder was stopped, and one bit of a shared chunk flipped at the other. The removal of the stopped one succeeded
without output, and the rows of 120 of 120 queries gave 410, although the removed disk had them.

**Cause.** So that a [flipped bit would not block a replacement](outage-8-replacement.md), the removal of an unreachable member
gave up one range of up to 4 KiB in each segment. That does not bound the loss, because any number of queries can share a chunk.

**Fix.** The exception is deleted. The refusal names the holder to start, and the `declare-lost` command with its address.

**Cost.** Without an extra copy, a replacement beside a flipped bit needs `declare-lost` first.

**Test.** `replacement_beside_a_flipped_bit_in_the_other_copy_needs_declare_lost`.
