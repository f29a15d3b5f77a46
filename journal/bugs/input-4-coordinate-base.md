# 0-based lists, grouped digits in BED, and rows that start with `##`

The tester of open leads got "absent" for `Position (zero-based)` and for an untitled `chrom start end ref alt`. The tester of the
clients saw `1 044 000` in a BED file read as the region 2-44, and a row that starts with `## urgent` skipped.

**Cause.** A title counted as 0-based only if its note started with `0`, and the third of five columns was always an ID. BED lines
were split at all whitespace. Every `##` line was removed before rows were read.

**Fix.** A title, a comment or a cell that says 0-based refuses a list of positions, and so does an end that equals the position
plus REF's length. `(1-based)` in the position's title overrides both. A BED line with tabs is split at tabs, and its numbers are
parsed like a list's. With spaces only, a line that can have grouped digits is refused. A `##` row with a variant is an entry.

**Options.** Adding 1 to such positions would be a guess, because 0-based tables differ in whether an indel has an anchor base.

**Cost.** A BED line with spaces and four short numbers, such as `chr1 100 200 1 500`, is refused, also in a dataset's targets.

**Tests.** The groups "Coordinate bases and comments" and "Regions". The cases are in `tests/lists/cases.toml`, which `shared_cases_give_the_expected_entries` and `tests/lists/test_lists.py` run. They failed on 0.2.

## Found by the tester of this fix

Files that 0.2 answered were refused: ClinVar's table with an insertion, whose `Stop` is POS + 1, the phenotype `mouth half open`, a VCF
header with the option `--zero-based-bed`, and a BED line with a space before its name.

A titled end no longer counts for an insertion, nor for a deletion under `PositionVCF`. In a variant's row, "half open" counts only as a
whole cell or with a word such as "coordinates". A header's command line is ignored. A name can follow a BED line's end after a space.

**Cost.** A titled 0-based table that has only insertions is not recognized by its ends.

**Tests.** `one_based_indel_ends`, `half_open_in_free_text`, `zero_based_program_option` and `bed_name_after_a_space`, which failed without the change.
