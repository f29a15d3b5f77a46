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

Cause: the rule had two outcomes, so it guessed for files that can be either.

Fix: a third outcome refuses the line with 0, and names both remedies. A numbering from 0 and the score `0.0` are recognized, and a
column's title is read. [The rules](../docs/datasets.md#a-0-in-a-targets-file) are in the manual.

Cost: without titles, a BED4 whose names are all `0`, and a BED5 with 0 among other whole scores, are refused. Three cases of the unit tests
had expected them to be targets; they now have titles, and are refused without.

Impossible: depths after a name that are all `0` or `0.0` are the bytes of the usual BED5, and depths that happen to be 0, 1, 2 those of numbered targets.
Both need the `track` line or a title, and so do depths after more than four columns.

Tests: `tests/interfaces/test_dataset_tables.py`, and `ambiguous_zero_is_refused_until_a_track_line_declares_depths` with the two tests above it.
