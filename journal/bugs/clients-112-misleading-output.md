# Targets and errors were misnamed

**Found** by an independent tester of 0.4. A protein change was shown as its gene, a waiting query as "regions", and a mistyped filter as "not a number".

**Cause.** `get_target_name` ignored `target` and `filter.protein_change`. The command line guessed a filter's type before it checked the name.

**Fix.** The name has both. The errors list the known fields and operators, and the help of `--calls` says that a call without quality fields counts.

**Test.** `tests/clients/test_lost_input.py`.

**Open.** A region has no `unknown_quality_carrier_count`, which needs one more set of people in each task (`test_region_counts_the_carriers_of_unknown_quality`, expected to fail).
