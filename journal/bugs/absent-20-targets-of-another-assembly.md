# Targets covered bases that nobody had sequenced

**Found by** the testers of the operator's tools and of the clients. A BED file of another assembly was accepted. So were the introns of BED12, lines named
`NO_COVERAGE`, and a design's track of missed regions. Each gave "absent".

**Cause.** Nothing compared targets with records, and the parser read three fields of each line.

**Fix.** Files that are no whole genomes are refused if under a tenth of their sampled records are on target, those are not denser than in the flanks, and the
records are not at many more loci than the targets. The parser takes the blocks of BED12, and subtracts what the file excludes.

**Options.** The share alone would refuse an exome with the targets of a virtual panel, and one that was called without a list of intervals.

**Limits.** With under ten records, or with a few targets beside an exome's records, right and wrong targets look the same.

**Cost.** A sample of positions for each contig of a file, whose size and time were not measured. Correct targets are refused too if they meet all three conditions.

**Tests.** The tests of targets in `test_coverage.py`.
