# An outage expired results

Found by the tester of the result store. With both followers down for longer than `--retention-s`, a result that nobody could read
meanwhile gave 410 as soon as they returned.

**Cause.** A leader keeps its role without a quorum. It computed the ledger time from the start of its term, so its first commit after
the outage added all of it.

**Fix.** An update proposes at most 3 s beyond the committed time. The bound refers to the committed time and not to the last proposal,
because proposals that timed out stay in the leader's log and commit later. It also covers a leader that was paused.

**Cost.** If commits take over 2 s, the ledger time runs slow, and results are kept longer.

**Test.** `agreement::time_without_a_quorum_does_not_count_towards_retention` in `fedvar-ledger` fails without the fix.
