# The end of a symbolic allele was not compared, and was lost in the echo

Finders: a tester of the clients (input-19), and the next one (the echo).

`1-1000-N-<DEL> END=900000` was "present" for a deletion that ends at 1,100. The echo lacked END, so the page's link, its restored
form and the VCF export asked without it, and an inconclusive target became "absent".

Cause: the end served only to find related calls, and was no part of the normalized spelling.

Fix: a record matches a stated end only if it has that end or none. Another end is related at 50% reciprocal overlap, as another start is.
The echo, and with it the audit log and the exports, has ` END=n`. So have the links of the page's record table, and the related variants of such a
query. `combine` no longer merges entries that differ only in their end.

Rejected: a field beside the echo, which every consumer would have to join again. Version 0.2 has no END syntax, so its programs never see the suffix.

Cost: an end that is one base off is inconclusive, not present. A worker of version 0.2 still matches every end.

Tests: the first four of `tests/variants/test_target_details.py`.
