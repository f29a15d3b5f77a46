# A structural allele in two spellings counted twice

**Found by** the tester who followed the leads on answers. A breakend whose mate was `chr1` in one file and `1` in another was two rows, and two
alleles of one person. So were `G<DUP>` and `<DUP>`.

**Cause.** Queries matched both spellings, but rows merge by the text of their ALT.

**Fix.** The decoder drops the anchor, and writes a mate's chromosome with `chr`. Answers spell the mate like the row's contig, so that an export's names agree.
The pages of older summaries are respelled when they are read, or their rows would no longer merge with those of other datasets.

**Cost.** One more pass over each page of an older summary, which stays double if it has both spellings itself. While some workers run 0.2, a
respelled allele of two datasets can be two rows. PLINK's `23` is not respelled as X, because other species have such a chromosome.

**Tests.** `test_spellings_of_a_structural_allele_are_one_variant` and `test_rows_of_a_summary_of_version_3_merge_with_those_of_files`.
