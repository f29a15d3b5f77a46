# A stated assembly was ignored

**Found** by an independent tester of 0.4. `annotate` missed four header forms, lists missed a bare `37` under `Input build`, and a no-break space in Windows-1252 hid `GRCh 37`. Frames and BED titles had the same fault.

**Cause.** `annotate` had a second, narrower detector; Python's frames had none; a title had to match whole; and invalid UTF-8 became U+FFFD.

**Fix.** `identify_header_assembly` in `fedvar-lists` is the one detector of headers. A column with a vague title is one of assemblies if all its numbers are builds. A frame with such a column, or with named columns, goes through the list parser. A line that is not UTF-8 is Windows-1252.

Reading U+FFFD as a space was the smaller change, and wrong: the en dash of `c.–14C>T` would vanish, and another variant would be answered.

**The first fix read too much,** as its tester showed. `annotate` chose GRCh37 for `g1k` in a command line, and refused its own output for a dataset named `legacy-hg19`. Only declarations, free comments and the `assembly` of VEP's line count now. `Building` and `Lifted from build` were columns of assemblies, and a frame's INFO stated one.

**Test.** `tests/clients/test_annotation_context.py`, the `bare_assembly_number` cases of `tests/lists/cases.toml`, and `windows_1252_gives_the_entries_of_utf_8`.
