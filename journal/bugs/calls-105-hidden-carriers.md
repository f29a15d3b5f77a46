# A carrier whom `pass_only` or `calls` hid gave "absent"

**Found by** an independent tester of 0.4. It showed with both options together, for a call in another spelling, in a region, under `combine: all`, and in a file's summary.

**Cause.** Only one case had a guard: a variant's own line, under one option. Every other kind of evidence (related records, composites, possible intervals, rows of a region) was filtered before it could give a reason. A file's summary also applied `calls` twice to stored rows.

**Fix.** A miss under these options is evaluated again without them, and is absent only if that is absent too ([design](../hidden-calls.md)). The guard `has_filtered_call` is deleted. Stored rows of a file's summary are filtered once.

**What failed.** The first fix gave both evaluations the same common variants. A reviewer made a rare variant absent by hiding reference calls, and a miss inconclusive with a common artifact. `test_rare_variants.py` has both.

**Cost.** See the design file.

**Test.** `test_hidden_calls.py`, and `feature_pairs`, whose oracle now evaluates each such query twice.
