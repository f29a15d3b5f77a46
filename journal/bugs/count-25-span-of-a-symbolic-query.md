# A deletion's query was covered only at its POS

**Found by** the tester of answers. A panel's caller wrote POS one base before the first target. The row had 5 carriers of 12 people. The query with its END had 5 off-target
carriers and a frequency of 0, so `max_carrier_frequency` kept it as rare.

**Cause.** The stated end was used only for matching. Coverage took the span of the queried variant, which is POS.

**Fix.** `Lookup::create_key` gives coverage, baselines and combinations one span: to the stated end, or else to the last end of the existing variants that match in that dataset.

**Options.** Judging only the carriers by their record's span would have left the non-carriers out of the denominator.

**Cost.** Without an end, a dataset without a matching variant still covers the query only at POS, and is named in `uncovered_datasets`.

**Tests.** `test_deletion_that_starts_before_the_targets_is_counted_like_its_row` in `test_structural_calls.py`. The model of `feature_pairs` has the same rule.
