# A line of depth 0 was a target

Finder: the tester of summaries.

With mosdepth's `per-base.bed.gz` or `regions.bed.gz` as targets, a locus without reads was "absent".

Cause: only the names of quantized bins were read.

Fix: a line whose last field is 0 is excluded if the file is a depth track: every line ends with a number in field 4 or 5, one is
above 0, and either all have two decimals or a 0 in field 4 adjoins another depth. Excluding every 0 was rejected, because it is also a
usual placeholder, score and exon number.

Cost: of tiled targets that are named by numbers, number 0 is not covered. A low depth above 0 is still covered.

Test: `depth_of_zero_is_excluded`.
