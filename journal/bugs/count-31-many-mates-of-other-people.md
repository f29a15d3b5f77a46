# Over 256 mates made a region inconclusive, whoever carries them

**Found by** the tester of structural variants, with 300 mates of a person who was withdrawn or outside `people`.

**Cause.** A link has no carriers, so each needs a read, and a task read at most 256.

**Fix.** A task skips the links of a file without a selected person. If over 256 remain, it reads the breakends of each of their contigs once, and checks the intervals between those that its people carry.

**Failed attempt.** One read for every mate, without a limit. With 4,500 mates and a latency of 100 ms, the tester of summaries got a partial answer after 10 s.

**Cost.** A task without a hit reads up to 2 MiB for them, or twice that without a cache.

**Tests.** `test_many_mates_count_only_for_their_carrier` and the two after it in `test_structural_calls.py`.

## Open: beyond the limits of those reads

A carrier is still assumed above 2 MiB, 32 contigs of files or 256 intervals, and after three quarters of the timeout. A fix needs the carriers in the links, which is a change of format.

**Test.** `test_many_mates_of_a_withdrawn_person_among_carried_breakends`.
