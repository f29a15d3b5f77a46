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

Open: a file whose fourth fields are all `0` equals one with placeholders, so its content allows no fix. `test_depths_that_are_all_zero` is
expected to fail.
