# Files lost their coverage of X outside the pseudoautosomal regions of another assembly

**Found by** the benchmark's checker, on `hospitals` with `--people-scale 0.05`: `chrX:1-57795` had 4,166 covered people instead of 4,200.

**Cause.** A file whose records on X can all have moved from Y covers only those regions of X. The rule used the regions of both GRCh37 and GRCh38, on every assembly.
The synthetic X has 1 Mb, so small batches of exomes whose first record was after base 60,000 lost everything before PAR1 of GRCh37. A file of GRCh38 lost the same bases.

**Wrong guess.** The inferred gaps at the ends of contigs were suspected.

**Fix.** The rule uses only the assembly by which records move: that of the dataset's assembly ID, or of the reference of `summarize`.

**Cost.** None. A summary of 0.2 on an assembly without a reference still gets both.

**Test.** `test_pseudoautosomal_regions_of_another_assembly_make_no_gap` in `test_denominators.py`.
