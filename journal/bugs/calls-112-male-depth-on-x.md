# `calls: high_quality` applied the diploid depth to a male on X

**Found by** an independent tester of 0.4. GATK writes males as diploid. A male's `1/1` or `0/0` with DP 8 was hidden, although `sex_column` makes it haploid.

**Cause.** Quality is judged when a file is decoded or summarized, from the ploidy of GT. The sex comes from the sheet, later, and can change without a new summary.

**Fix.** In part. On X and Y, every homozygous call and block needs only the haploid depth. So no male's good call is hidden. That first included the pseudoautosomal regions, where males are diploid too. The decoder now knows them from the length of the reference's X, which files and summaries share. **Still open:** a female's homozygous call on the rest of X, and anybody's in those regions without a reference, passes with DP 5 to 9. With GQ of at least 20 that is DP 7 to 9 in practice, which a female, at twice a male's depth, has far less often.

**What failed.** A third class of quality, decided where strata are divided by sex, was designed and not built. Rows can hold it, but tracks and the pages of high-quality calls cannot without a new format. Restoring only the carriers would have left the males' reference calls missing, and raised frequencies.

Three more designs were worked out against the code, and not built:

| Design | Why not |
| --- | --- |
| Give the decoder the sexes | It is exact for plain files, but a summary is written without the sheet, so the two would answer differently. |
| Store such a call as haploid, and hide a female's haploid call | A person of unknown sex would lose an allele. |
| A strict and a lenient section of high-quality pages, merged by sex | It is exact, and the likeliest fix. It needs the third class in the decoder's bitmaps, in `Call` and in spans, a third view in `summarize`, and a merge of two differently tiled sections. |

**Test.** `test_pseudoautosomal_call_needs_the_diploid_depth`, and `test_male_call_on_x_needs_only_the_haploid_depth` in `test_hidden_calls.py`. `test_female_call_on_x_needs_the_diploid_depth` is expected to fail.
