# `combine: all` was "absent" with nobody covered for all

**Found by** the tester of answers, with SNV calls for some people and deletion calls for others.

**Cause.** Only the carriers were intersected. Each entry's coverage was judged alone.

**Fix.** A task also returns who is called or unlisted for all of its lookups, and "absent" needs one such person over all tasks, or sites-only
files that cover every entry. That holds even if one entry is absent by itself, because that says nothing about the carriers of the
others. A present entry with a related variant now makes the combination inconclusive too.

**Cost.** Where somebody is missing or called off target, the lookup reads individual calls. The fields need protocol 3, so a new coordinator
names a site as incomplete for `combine` until one of its readers is upgraded.

**Tests.** The rule cases `combination-in-one-dataset` and `combination-in-three-datasets` (5 steps of each fail with the binary of 0.2), and
`feature_pairs`.
