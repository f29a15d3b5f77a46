# The check of a move on one server exceeded the cap

Found by the tester of the catalog. A server with a cap of 1 had 2 concurrent reads.

**Cause.** The check took a permit only if one URL was a prefix of the other.

**Fix.** It takes one if the host and the port are equal.

**Cost.** Such a move waits for a permit.

**Test.** `server_comparison_ignores_only_the_path` covers only the comparison.
