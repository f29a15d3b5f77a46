# An uncalled indel overruled the reference calls at its anchor base

**Found by** the tester of the fixes for evaluation; a regression of absent-35. With `A . 0/0` and `AC A ./.` at one position, an SNV there was inconclusive.

**Cause.** A line with the ALT `.` on which everybody is called had no row, so a lookup saw only the indel.

**Fix.** That of count-39: the called line has a row where a small variant's line of the same file has an uncalled sample. The indel itself stays inconclusive.
Ignoring indels would restore a wrong "absent" where the indel's line is the only one of its base.

**Cost.** As for count-39. The answer is still inconclusive if the reference call is in another file, or if the indel left-aligns before its own line.

**Test.** `test_reference_call_beside_an_uncalled_indel` in `test_overlapping_lines.py`.

**Open.** `test_reference_call_in_another_file_than_an_uncalled_indel`.
