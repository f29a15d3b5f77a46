# Unverified datasets gave a final "absent"

**Found by** the testers of known limits, of answers and of the operator's tools. A dataset with `trust_index`, or one that 0.1 had registered, was "absent" for
variants that it held. After the upgrade, variants in a pseudoautosomal region of Y or on `XY` vanished, and summaries of 0.1 hid calls that their files had.

**Cause.** Being unverified only added a name to the answer. Queries moved to X while the catalog entries of 0.1 stayed on Y. The rows of old summaries were decoded by old rules.

**Fix.** A target without a hit is inconclusive, with the reason `unverified_datasets`, if such a dataset has its contig. The catalog moves the contigs and
targets of an entry of 0.1 when it loads it. A row of an old summary that is not spelled with bases, or has a line without GT, makes the query read the source file.

**Options.** Limiting the reason to a dataset's extents or types would be unsound, because those are what was not verified. Verifying in the background would read
members' whole files without their request.

**Cost.** A cluster with one unverified dataset answers no "absent" on its contigs until it is registered again or left out of the query. Counts of large regions read the rows
of an old summary instead of its totals, and often the source. A hidden record can still be missing from the count of a present target.

**Tests.** The rule case `trusted-index`, `dataset_upgrade` in `fedvar-protocol`, and `summaries_of_versions_1_and_2_equal_a_full_scan`.
