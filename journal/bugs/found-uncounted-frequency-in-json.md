# An uncounted hit had a frequency of 0 in JSON and TSV

The tester of the clients found it: a variant that is only in a sites-only file, beside a dataset that does not list it, was
"present" with a null `carrier_count` and frequencies of 0.

Cause: the renderer set the counts to null, but divided the zero totals. An earlier fix covered only VCF and the terminal.

Fix: a result, a list entry and a row have null frequencies wherever `carrier_count` is null. Exports and Beacon take those
values. A group counts only its own genotyped people, so it keeps its count and its frequency. `max_carrier_frequency` keeps
such a variant, as before.

Cost: the VCF export of such a hit omits AN, which is the frequency's denominator.

Test: tests/counts/test_uncounted_hits.py, which failed with the earlier binary. The oracles of the engine's property
test and of the feature pairs expected 0, and now expect null.
