# A search for `INDEL` was "absent" from structural coverage alone

**Found by** the tester of answers. With only a CNV file, or one beside a gVCF without reads, a region was inconclusive. With `variant_types: ["INDEL"]`,
`DEL` of up to 100 bases or `min_length: 2`, it was "absent", and Beacon answered `exists: false`.

**Cause.** The fix of absent-21 required genotypes for small variants only if the filter could keep an SNV.

**Fix.** They are required if it can keep any small variant. That made Beacon's EFO terms for a copy-number loss inconclusive in CNV data, as the tester of coverage found,
so they now imply a length of at least 50 bases.

**Options.** Exempting a bare `DEL` or `INS` would leave a short deletion "absent" that no file could have shown.

**Cost.** In data with only structural calls, "absent" for `DEL` or `INS` needs a `min_length` of at least 50, an overlap or a bracket that implies it,
or a dataset that declares that type. An EFO loss no longer matches a shorter deletion.

**Tests.** `test_filter_that_can_keep_a_small_variant_needs_small_coverage` and `test_beacon_copy_number_loss_needs_no_small_coverage` in `test_file_kinds.py`. The test of absent-21 and the model of `feature_pairs` had the old rule for `DEL`.

The implied length of a loss at first overrode `variantMinLength` and short brackets, so a carried deletion of 20 bases was not found. Both now take precedence
(`test_beacon_copy_number_loss_finds_a_short_deletion_on_request`), and a minimum under 50 needs small-variant coverage.
