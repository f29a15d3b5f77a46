# People counted inside their own gap, or lost coverage to another's

**Found by** the author of the Files page and by the tester of summaries. After a withdrawal in only the sheet, people with sparse files counted inside their gap if a genome covered it.
With `people`, the genomes got that gap, so a frequency was null and a carrier was off target. A summary of 0.2 gave everybody the gaps of the majority (count-16).

**Cause.** Pages count by stratum, and gaps that a worker derives later can differ inside one. It chose an intersection, a union or a majority.

**Fix.** The worker divides such strata by their gaps, and keeps the intervals in which the parts differ. A task that overlaps one reads Calls pages and moves each person of its rows
to their own stratum. A region with a carrier still takes its totals from the stored strata, because those do not depend on gaps. The three approximations are removed.

**Options.** Separate stored strata for sparse and dense files would not repair a summary of 0.2, or a missing shard of one batch.

**Cost.** Inside those intervals, each row is read with its calls and encoded again, until the summary is updated. A task that only touches one [pays that for all its rows](outage-40-refined-strata-are-slow.md).

**Tests.** `test_sparse_files_beside_a_dense_one_do_not_count_in_their_gap`, and `summary_of_version_3_covers_people_despite_exchanged_alleles_and_one_short_file`.
