# `people` changed the frequency of `max_carrier_frequency`

**Found by** an independent tester of 0.4. An affected person's stop codon, with a frequency of 1 in over 1,000, was "absent" from a query for rare `lof` in affected people.

**Cause.** A dataset that lacks a column of `people` was dropped when the scope was planned. The frequency plan shared that scope, so a biobank without the column was not in the denominator.

**Fix.** With `max_carrier_frequency`, the scope keeps such datasets. They are in the frequency plan, and unconsulted in the main plan.

**Cost.** Such a site is asked, audited and listed in `sites`, and its outage makes the answer partial. That is right, because the answer depends on it.

**Test.** `test_dataset_without_the_column_is_in_the_frequency` in `test_rare_variants.py`, with the biobank at the same site and at another.
