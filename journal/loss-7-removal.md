# A removal dropped the only copies

**Found by** the tester of the operator's tools.

**Symptom.** While one voter refilled its disk, a second one was stopped and removed. The command succeeded, and most queries gave 410.

**Cause.** The removal waited only for segments with a reachable copy.

**Fix.** Before the demotion, and at each poll after it, every segment of the leaving member needs an intact copy at another
reachable member that has reported its files. If that copy can be made, the removal waits; otherwise it is refused.
`declare-lost` is the way out: it reports the member's copies as missing, with commands that 0.2 has too. If the member returns,
it reports them again, and the other holders fetch the frames that they had given up.

**Exception.** A [flipped bit must not block a replacement](outage-8-replacement.md). The removal of an unreachable member goes on
if the other holders are ready and, when the segment is read, lack one range of at most 4 KiB and an eighth of the segment. That
range may be intact on the removed disk. `lost_segment_count` shows the loss.

**Options.** Counting only voters with all of their copies as ready would miss a copy that is truncated at a ready voter.
Correcting a single bit through the CRC would avoid the exception, but lets some larger damage pass as a wrong answer.

**Cost.** Some removals need `declare-lost` first.

**Tests.** `stopped_holder_of_the_only_intact_copy_is_not_removed` and
`holder_that_is_declared_lost_is_removed_and_restores_its_frames_if_it_is_added_again`.
