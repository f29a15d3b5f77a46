# Over 256 mates make a region inconclusive, whoever carries them

**Found by** the tester of structural variants, with 300 mates of a person who was withdrawn or outside `people`.

**Cause.** A link has no carriers, so each needs a read, and a task reads at most 256.

**Open.** No fix was built. Without the limit, one query can read a position of every file for each mate. A fix needs the carriers in the links.

**Test.** `test_many_mates_of_a_withdrawn_person` in `tests/known_bugs/test_wrong_counts.py`, which is expected to fail.
