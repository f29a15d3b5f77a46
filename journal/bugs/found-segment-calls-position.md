# A copy-number segment made the position of an uncalled SNV "absent"

**Found by** the [naive model](../verify-4-naive-model.md), in 3 of 200 seeds. An SNV with `./.` was inconclusive, and the region of its one position was "absent".

**Cause.** Any called reference block at the position counted as a call of its small variants, also a block with CN or one in a dataset that declares only structural types.

**Fix.** Only a block that is a call for small variants counts.

**Cost.** A query of one position scans the blocks there twice.

**Test.** The rule case `uncalled-snv-beside-segment`.
