# An uncalled line overrides the same person's reference call

**Found by** the tester of count-36, as a regression of it. Nine of ten people had `A . 0/0` at a carried SNV, and also `./.` on a longer line with the ALT `.`, or on a line
of a second file. They counted as missing, so the frequency 0.1 became 1.0, and `max_carrier_frequency` left the variant out of its region.

**Cause.** A line without an ALT was stored only if somebody on it was uncalled, so the called line could not override the uncalled one.

**Fix.** The decoder stores a fully called line of one base if a variant's line or a longer line of the same file has an uncalled sample there. Each such row is one base long,
so it does not depend on where a read starts or ends. `LineOverlaps` carries the bases near the edges of a piece or a range to the next.

**Options.** Counting only lines with a REF of one base would restore count-36 for the deletions of a split joint file. Storing every called line would give an all-sites file a row for each base.

**Cost.** The people at those bases are called instead of unlisted. Decoding a line without an ALT takes a search in a short list; not timed. An existing summary keeps the bug until it is rebuilt.

**Tests.** `test_reference_call_inside_an_uncalled_line` in `test_overlapping_lines.py`, and `called_bases_have_rows_across_pieces_and_ranges` in `fedvar-formats`.

## Open: the call is in another file

A file's summary is written without the person's other files, so it would need every called line. Letting any other covering file win would make an uncalled person
reference because of a file without a line there, such as their indel file, and files of one kind cannot be told apart in a row.

**Test.** `test_reference_call_in_another_file_than_an_uncalled_line`.
