# Arrays and filtered releases registered as sequenced

**Found by** an independent tester of 0.4. An export of PLINK, and a cohort after `--min-af 0.01`, gave "absent" for every variant without a line, with all 500 people in the denominator.

**Cause.** `sequenced` was the default, and only header keys showed an array. PLINK writes none of them.

**Fix.** A call set is `listed` until its assay is declared if a `##source` names PLINK, or if its files of at least 50 samples have 1,000 carried records and under 1% singletons. The scan already decodes every genotype, so the count is one pass over the carrier bitmaps of a record. Records without a carrier are not in the denominator, because a subset of a sequenced cohort has many.

**Limit.** Singletons are counted within each file, so per-patient exports of an array are recognized only by their header or their density.

**Test.** `test_doubtful_cohort_covers_only_its_alleles_until_its_assay_is_declared`.
