# A misread end made a carried deletion absent

Finder: the tester of lists.

A row with `End (hg19)` before `End (hg38)`, a size in kb or a gene's end was "absent".

Cause: the first readable end is used, and a call with another end was related only at 50% reciprocal overlap.

Fix: a call of a compatible type at the same position is related to every stated end. The choice among a row's ends is unchanged.

Cost: such a row is inconclusive, not present, and so is a truly different event with the same start.

Test: `test_symbolic_allele_matches_only_its_stated_end` in `tests/variants/test_target_details.py`.
