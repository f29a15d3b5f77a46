# SPDI beside VCF fields counted twice

**Found by** the tester of answers, in `allele_count` with `combine` and in a dataset's `variant_count`.

**Cause.** The SPDI entry has another reading, so it is a locus of its own.

**Fix.** A combination has one locus for each variant, and keeps the other reading. A plain list keeps both loci, so that each entry equals its
single query, and a dataset's `variant_count` skips the repeat.

**Cost.** One comparison with the preceding locus for each present entry and dataset. The time was not measured.

**Test.** The rule case `one-variant-in-two-notations`, which fails with the binary of 0.2.
