# `combine` counted one call for each entry that matched it

**Found by** the tester of lists, for a `<DEL>` without an end and two entries with different ends. Its developer found the same for `<DUP>` beside `<DUP:TANDEM>`.

**Cause.** `allele_count` was the sum over the entries.

**Fix.** The worker finds the copies that an entry owes to the rows of earlier entries, and the combination subtracts them. A task is never cut between symbolic entries at one position.
The naive model had the same sum, because docs/questions.md did not mention shared calls. Both now count a call for its first entry.

**Options.** Refusing two ends of one allele would refuse lists that are unambiguous for most data.

**Cost.** Such entries read the calls of all people. A worker or coordinator of version 0.2 still gives the sum.

**Test.** `test_combination_counts_a_call_once` in `test_denominators.py`.
