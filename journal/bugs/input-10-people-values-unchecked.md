# A misspelled value of `people` beside a lifted or silent dataset

Finder: a tester of the clients. The answer seemed to include the people with that value.

Cause: datasets without a task are asked for the value with a query of one base. That region was resolved on the query's assembly,
so it could not reach a lifted dataset. A site that did not answer counted as having every value.

Fix: the plan names each dataset's own contig directly. If no site that answered has the value, the query fails with `unknown_value`
and names the silent site, unless the answer is already partial for that site.

Cost: a right value that only a stopped site has fails the query. Without that value, the answer is the same, because that site's dataset lacks the contig.

Tests: the last three of `tests/variants/test_target_details.py`. The first of them shows that the command line, Python, Beacon and the page
already reported `unknown_value` as an error.
