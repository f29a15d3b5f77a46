# A region was "absent" although only structural variants were covered

**Found by** the author of the fixes for coverage. With only a CNV file, a region without a filter was "absent", although no file could have shown an SNV in it.

**Cause.** A genotype for any of the queried types supported "absent".

**Fix.** If the query can keep an SNV, only genotypes for small variants do, on workers and in hot blocks.

**Options.** Requiring every type would make each region of ordinary small-variant data inconclusive. Narrowing the coverage too would take the non-carriers of a CNV out of `sample_count`.

**Cost.** A search of structural calls needs a filter such as `variant_types: ["SV"]` for "absent". Without it, a site with a separate structural dataset has `"exists": null`,
although its other datasets still make the whole answer absent.

**Test.** `test_region_that_includes_snvs_needs_coverage_of_small_variants` in `test_coverage.py`. The cases that probe the ends of structural spans now have that filter.
