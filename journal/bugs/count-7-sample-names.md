# Calls went to the wrong people

**Found by** the testers of reported limits and of answers. After `cat` of two files with their samples in another order, calls went to the wrong people.
Latin-1 names that differed in one letter were one person.

**Cause.** The decoder skipped every line that starts with `#`, and the header replaced each invalid byte by the same character.

**Fix.** The scans of registration and `summarize` refuse a `#CHROM` line whose names differ from the header's. A name that is not UTF-8 is Windows-1252, as in a sheet.

**Options.** Following the second order is not possible, because a query starts to read in the middle of a file.

**Cost.** Such names have other hashes, so their files' summaries must be written again. A file that is registered with `trust_index` is not checked whole.

**Tests.** `second_column_line_must_have_the_same_samples` in `file_coverage`, and `sample_names_can_be_windows_1252` in `fedvar-formats`.
