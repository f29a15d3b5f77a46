# A verdict inside an uncalled MNV of a gVCF depended on the cache

**Found by** the cluster tests; a regression of absent-55. One dataset was "absent" without a cache, and inconclusive with one.

**Cause.** A row has each person's callability at its first base, which was subtracted from the baseline of a later base.

**Fix.** After an MNV's first base, the people with blocks keep their baseline, as on a line without an ALT. It has no cost.

**Test.** `hot_answers_equal_those_of_the_workers`.
