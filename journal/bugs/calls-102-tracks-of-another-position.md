# A hot block read the calls of another position

**Found by** an independent tester of 0.4. After five queries in one block, a variant of gVCF datasets got the reference calls of other bases: a wrong denominator, or "absent" where everybody was missing.

**Cause.** A hot block is loaded in several selections, and each returned the tracks of the stored blocks that it touched. `Baseline` appended them, so tracks were repeated and out of order, while the cursors assume that they ascend.

**Fix.** `Baseline::add_tracks` is the only way to add tracks, and keeps them ascending and disjoint. The index of baselines asserts it.

**Cost.** One sort of the overlapping tracks when a block is loaded. Queries do not change.

**Test.** `test_hot_block_has_the_calls_of_each_position` in `test_cached_answers.py`.
