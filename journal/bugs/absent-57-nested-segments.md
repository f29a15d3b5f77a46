# A called segment overrides an uncalled one inside it

**Found by** the tester of absent-48. After `bcftools view --trim-alt-alleles`, an inversion with `0/0` enclosed a deletion with `./.`, and the deletion was "absent".
Version 0.2 has the bug if the file also has a carried structural variant. The fix of absent-48 extended it to files without one.

**Cause.** A segment calls every structural type in its span, and `Callability` keeps the maximum of overlapping spans.

**Fix.** An uncalled segment is cut out of the structural calls of the same file and column that contain its start, before the spans are merged.
A called line that starts inside it still counts, so a long uncalled inversion does not hide the calls within it. So do the person's other files, and plain reference blocks.

**Cost.** A segment still has no type, so of a called and an uncalled one with the same start, the uncalled one wins. The spans of overlapping structural lines are no longer joined
while a file with blocks is decoded, and `summarize` decodes its spans twice; not measured. An existing summary keeps the bug until it is rebuilt.

**Test.** `test_uncalled_segment_inside_a_called_segment` in `test_overlapping_lines.py`.
