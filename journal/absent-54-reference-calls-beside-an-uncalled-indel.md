# An uncalled indel overruled the reference calls at its anchor base

**Found by** the tester of the fixes for evaluation; a regression of absent-35. With `A . 0/0` and `AC A ./.` at one position, an SNV there was inconclusive.

**Cause.** A line with the ALT `.` on which everybody is called had no row, so a lookup saw only the indel.

**Open.** The decoder could store such a line if another line at its position has an uncalled sample. Ignoring indels would restore a wrong "absent" where the indel's line is the only one of its base.

**Test.** `test_reference_call_beside_an_uncalled_indel` in `tests/known_bugs`, an expected failure.
