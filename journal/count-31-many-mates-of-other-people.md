# Over 256 mates made a region inconclusive, whoever carries them

**Found by** the tester of structural variants, with 300 mates of a person who was withdrawn or outside `people`.

**Cause.** A link has no carriers, so each needs a read, and a task read at most 256.

**Fix.** A task checks every mate, 32 at a time, until one is carried. It skips the links of a file without a selected person, so that a dataset of single-sample files needs no read for them.

**Cost.** In a joint file or a dataset summary, a region without a hit reads one position for each mate that none of its people carries. Thousands of those can make the site incomplete at a short `timeout_s`.

**Test.** `test_many_mates_count_only_for_their_carrier` in `test_structural_calls.py`.
