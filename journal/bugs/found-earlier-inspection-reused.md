# A new registration kept the inspection of an earlier build

**Found by** a tester's reading of the code. Later fixes, such as the links of breakends to their mates, did not reach an unchanged file.

**Cause.** All builds of 0.3 write the same version of the registration record. A worker repeated only an inspection without a classification, as commit 44802d9 made them,
and never that of a file with a summary.

**Fix.** Each verified inspection has the kind `CURRENT_INSPECTION`, and one without it is repeated. The worker sets it, so an earlier worker's result is not taken for a current one.
A file with a summary still has only what that summary holds, until it is summarized again.

**Cost.** The next registration reads each such file once.

**Test.** `inspection_by_earlier_rules_is_repeated` in `fedvar-worker`.
