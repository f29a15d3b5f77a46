# One indel beside an absent MNV removed its dataset from `result.datasets`

**Found by** the tester of matching, as a regression of the fix of absent-67. With one carried indel whose repeat overlaps the MNV, the verdict was "absent", but `include_datasets` and Beacon omitted the dataset, and its site had `"exists": null`.

**Cause.** A dataset was inconclusive with any component, including an indel that the merge of all datasets then rejected.

**Fix.** An indel component counts for a dataset only if that dataset has its balanced partner. `combine: all` uses the same function.

**Cost.** A comparison of each pair of a lookup's components; not timed. If the two indels are in different datasets, each has `"exists": false`, as it has when queried alone, while the verdict over both stays inconclusive.
A dataset with only some of the component substitutions is still omitted.

**Tests.** The steps with `include_datasets` in the rule case `mnv-as-insertion-and-deletion`, and the rule case `combined-mnv-with-unpaired-indel`.
