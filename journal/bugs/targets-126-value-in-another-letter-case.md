# `status=affected` was "absent" beside a carrier with `Affected`

Found by an independent tester. One site wrote `Affected` and another `affected`, so the value was known and not refused, and the first site's carrier was taken not to have it.

**Cause.** The values of an undeclared column match exactly, and every other value counted as a different one.

**Fix.** A value that differs only in letter case is unknown for that condition, as `NA` is. The miss is inconclusive, and `unknown_value_carrier_count` has the carrier.
Matching it was not chosen: `Aa` and `aa` can be different values, and only a declaration tells. A query that lists both spellings counts both.

**Cost.** With `none`, such a person is no longer counted, but unknown.

**Test.** `test_carrier_with_another_letter_case_in_an_undeclared_column_is_not_absent`.
