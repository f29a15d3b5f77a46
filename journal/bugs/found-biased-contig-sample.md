# A registration far below the limit of file contigs got 413

Found by the tester of the catalog. 235,930 pairs were estimated as 1,279,080.

**Cause.** The sample was the files that ended first, which are the unchanged ones.

**Fix.** A refusal is extrapolated only after the first 64 shuffled files have ended.

**Cost.** The refusal can come later.

**Test.** `one_small_file_in_the_sample_prevents_an_extrapolated_refusal`.
