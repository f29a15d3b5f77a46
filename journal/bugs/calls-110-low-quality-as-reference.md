# With the assay `merged`, a low-quality carrier counted as reference

**Found by** an independent tester of 0.4. `calls: high_quality` put such people in `unlisted_sample_count`, which lowered the frequency.

**Cause.** The filter turns the call into `./.`, and a merged call set reads `./.` as "not in this person's file".

**Fix.** A carrier whom the filter hides is missing in every assay. A low-quality `0/0` of a merged call set stays unlisted: it is reference either way.

**Test.** `test_low_quality_carrier_is_missing_with_any_assay` in `test_hidden_calls.py`.
