# A called segment overrides an uncalled one inside it

**Found by** the tester of absent-48. After `bcftools view --trim-alt-alleles`, an inversion with `0/0` enclosed a deletion with `./.`, and the deletion was "absent".
Version 0.2 has the bug if the file also has a carried structural variant. The fix of absent-48 extended it to files without one.

**Cause.** A segment calls every structural type in its span, and `Callability` keeps the maximum of overlapping spans.

**Open.** No fix was tried. A segment would have to keep its type, or a missing call override a block. Undoing absent-48 would make SNVs "absent" in structural data again.

**Test.** `test_uncalled_segment_inside_a_called_segment` in `tests/known_bugs`, which is expected to fail.
