# A line of depth 0 was a target

Finder: the tester of summaries.

With mosdepth's `per-base.bed.gz` or `regions.bed.gz` as targets, a locus without reads was "absent".

Cause: only the names of quantized bins were read.

Fix: a line whose last field is 0 is excluded if the file is a depth track: every line ends with a number in field 4 or 5, one is
above 0, and either all have two decimals or a 0 in field 4 adjoins another depth. Excluding every 0 was rejected, because it is also a
usual placeholder, score and exon number.

Cost: of tiled targets that are named by numbers, number 0 is not covered. A low depth above 0 is still covered.

Test: `depth_of_zero_is_excluded`.

## Other depth files

The tester of the clients got "absent" from per-base output that was restricted to a panel, from a mean of `0.0`, and from a failed sample. The
rule also took the score of an unnamed target for a depth.

Now any decimal point, any two adjoining lines with different fourth fields, or `track type=bedGraph` marks depths, and an empty name counts
as a field. A file whose means are all 0 is refused. Cost: so is one whose last column is the placeholder `0.0`, and a score of 0 among scores
with decimals is not covered. Tests: `depth_of_zero_needs_no_neighbor_or_fixed_precision` and `scores_are_neither_depths_nor_blocks`.

## Whole numbers, and two regressions

Testers found that depths of whole numbers were still targets if all were 0, if no lines adjoined, or after a name. Unlike 0.2, the fix also
refused a BED5 whose scores were all `0.0`, and dropped target 0 of adjoining, numbered targets.

Fix: the untitled score `0.0` and a numbering of the whole file are targets, and a known title marks a column of depths. A title only adds
exclusions. [The rules](../../docs/reference/datasets.md#targets) are in the manual.

Failed attempts, whose regressions a tester found:

- Refusing a 0 that can be a depth or a score refused valid BED files that 0.2 had registered, and so blocked withdrawals after an upgrade.
- Reading the titled column in place of the last one covered a depth of 0 if a title or a name had two words, even below `track type=bedGraph`.
- A numbering within each gene also matched a mask of 1 and 0.

Cost: of adjoining targets that are numbered within each gene, or are only 0 and 1, number 0 is not covered.

Open: whole depths after a name, or of lines that do not adjoin, have the bytes of a valid BED file. They need the `track` line or a known title,
and so do depths that are all 0 or count 0, 1, 2, and depths after more than four columns. `test_undeclared_depth_of_zero` is expected to fail.

Tests: `tests/datasets/test_dataset_tables.py`, `misaligned_title_hides_no_depth` and `placeholder_scores_and_numbered_targets_are_included`.

## Decimal commas

The next tester got "absent" from means that a spreadsheet had saved as `0,00` and `31,20`, because only a point marked means. Any fraction now does, and so does `0,0`, because `31,200` is read as grouped digits.
Cost: beside a target named `1,2`, one named `0` is not covered.
Test: `means_with_decimal_commas_are_depths`. Not attempted: two titles of depths, and a titled line with a missing or extra field.
