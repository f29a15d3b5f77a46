# A variant at the limit of `max_carrier_frequency` was "absent"

**Found** by an independent tester of 0.4: 6 of 59 frequencies from earlier answers left their own variant out.

**Cause.** Without `float_roundtrip`, `serde_json` can parse a decimal one unit in the last place too low, and the comparison is exact.

**Fix.** The workspace enables the feature, so every node and client parses the nearest number. A tolerance was rejected, because each bound would need its own.

**Test.** `tests/questions/test_exact_limits.py`.
