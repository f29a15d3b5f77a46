# Beacon ignored unknown fields of a filter, and refused two numbers of one column

**Found** by an independent tester of 0.4. `excluded: true` selected the opposite people.

**Cause.** The parser read five fields and checked no other. Each number became a range, and ranges intersect.

**Fix.** Any field but those five, `scope` and `label` is refused. Numbers are values, which are alternatives as in every other column.

**Test.** `tests/clients/test_other_networks.py`.
