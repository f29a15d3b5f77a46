# The counts of `combine` did not add up

**Found by** the testers of histories and of answers. Groups had 0 alleles, `allele_count` changed when a dataset was split, and 6 carriers were
among 3 people.

**Cause.** `sample_count` was the largest of any entry. `allele_count` summed all entries in the datasets with a hit, and was never set for groups.

**Fix.** `sample_count` is the size of the union or the intersection of the entries' people. `allele_count` is the copies that the counted
carriers have. A dataset's totals are the sums of its groups.

**Options.** For `all`, the sum over all entries needs no dosages, but gives alleles without carriers. Sending each lookup's people would cost a
bitmap for each entry and group, so a lookup keeps its covered strata and the exceptions, and the worker combines them once for each task.

**Cost.** Two fields of protocol 3; see [the verdict's fix](absent-8-combination-without-coverage.md).

**Tests.** The rule cases `combination-in-one-dataset` and `combination-in-three-datasets`, which expect equal answers and fail with the binary of 0.2.
