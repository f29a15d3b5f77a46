# A truncated VCF list was a complete "absent"

**Found** by an independent tester of 0.4. A cut inside ALT even asked for another insertion. Two BED files that were joined without a line break lost a region.

**Cause.** No line was compared with its neighbors.

**Fix.** A last line without a line break must have the columns of the previous record. A BED line is refused if a second region follows the columns of the previous line. A plain file that is cut at a line break cannot be told from a whole one.

Comparing with the header alone would refuse typed lists of five columns.

**Test.** `vcf_that_ends_inside_a_record` and `bed_files_without_a_line_break_between_them` in `tests/lists/cases.toml`, and `test_file_that_ends_inside_its_samples_is_refused`.
