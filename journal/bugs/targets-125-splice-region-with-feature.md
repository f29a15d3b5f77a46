# A splice region variant was "absent" with `feature`

Found by an independent tester. With `feature` `cds`, `lof` reached 2 bases into each intron, and `lof,splice_region_variant` was "absent" beside a carrier of `c.150+5`.

**Cause.** The default `padding` was 2 for the two splice sites, and 0 for the other splice terms.

**Fix.** It is the reach of the filter's splice terms, from the one table of their sites: 2, 5, 6, 8 or 17 bases. A stated `padding` stays.

**Test.** `test_splice_terms_pad_a_feature_by_their_own_bases`, at the last base of each site, on both strands.
