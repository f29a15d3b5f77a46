# A panel lost its targets on X

**Found by** the tester of coverage; a regression. They were inconclusive if its only records on X were in PAR1 and it had a record on Y.

**Cause.** Any record on Y counted as evidence that those on X had moved from Y.

**Fix.** Y needs a record in the same pseudoautosomal region.

**Cost.** None.

**Test.** `records_of_x_have_moved_only_if_y_has_pseudoautosomal_records` in `fedvar-protocol`.
