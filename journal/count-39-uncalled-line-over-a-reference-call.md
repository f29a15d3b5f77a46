# An uncalled line overrides the same person's reference call

**Found by** the tester of count-36, as a regression of it. Nine of ten people had `A . 0/0` at a carried SNV, and also `./.` on a longer line with the ALT `.`, or on a line
of a second file. They counted as missing, so the frequency 0.1 became 1.0, and `max_carrier_frequency` left the variant out of its region.

**Cause**, from the code. A line without an ALT is stored only if somebody on it is uncalled, so the called line cannot override the uncalled one.

**Open.** No fix was tried. It must store the called lines that an uncalled one overlaps, across files. The fix of count-36 stays, because its bug needs only one
line without reads, and reports uncalled controls as non-carriers. This one needs two contradicting lines, and shows in `missing_sample_count`.

**Test.** `test_reference_call_inside_an_uncalled_line` in `tests/known_bugs`, which is expected to fail.
