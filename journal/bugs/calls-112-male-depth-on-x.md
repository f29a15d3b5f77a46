# `calls: high_quality` applied the diploid depth to a male on X

**Found by** an independent tester of 0.4. GATK writes males as diploid. A male's `1/1` or `0/0` with DP 8 was hidden, although `sex_column` makes it haploid.

**Cause.** Quality is judged when a file is decoded or summarized, from the ploidy of GT. The sex comes from the sheet, later, and can change without a new summary.

**Fix.** In part. On X and Y, every homozygous call and block needs only the haploid depth. So no male's good call is hidden. **Still open:** a female's homozygous call on X, and anybody's in a pseudoautosomal region, passes with DP 5 to 9. With GQ of at least 20 that is DP 7 to 9 in practice, which a female, at twice a male's depth, has far less often.

**What failed.** A third class of quality, decided where strata are divided by sex, was designed and not built. Rows can hold it, but tracks and the pages of high-quality calls cannot without a new format. Restoring only the carriers would have left the males' reference calls missing, and raised frequencies.

**Test.** `test_male_call_on_x_needs_only_the_haploid_depth` in `test_hidden_calls.py`. `test_female_call_on_x_needs_the_diploid_depth` is expected to fail.
