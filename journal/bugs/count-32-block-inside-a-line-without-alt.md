# A gVCF gave a `missing_sample_count` of 4294967295

**Found by** the tester of structural variants. A reference block started inside the REF of a line with the ALT `.` and a missing call, and an SNV was queried there.

**Cause.** The line's row subtracted the baseline with the callability of its own first base, while the baseline was added with that of the variant's base.

**Fix.** After the line's first base, people whose files have blocks keep their baseline, which is missing unless a block or a line calls them.

**Cost.** One more lookup of coverage for each class of a line without an ALT that starts before the variant. The time was not measured.

**Test.** `test_block_that_starts_inside_a_line_without_alternate_allele` in `test_implied_lines.py`.
