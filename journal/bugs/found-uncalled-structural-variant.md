# A structural variant that a file lists without a GT was "absent"

**Found by** the tester of clients. A patient's file had a deletion on X with `./.` and CN 1. Another patient's file did not list it, so that
person was unlisted, and the variant, its HGVS and its region were "absent".

**Cause.** An unlisted person cleared the rule for uncalled variants, a related variant needed a carrier, and a region needed only one genotype.

**Fix.** A listed structural variant for which nobody has a call may exist. Its own query and a region with it have `no_genotypes`, and a query
in another spelling has it as a related variant. Totals of summaries and hot blocks no longer decide a region without a hit where that could matter.

**Options.** CN 1 on X as evidence of a deletion would make every man of a joint file a hit.

**Cost.** A region without a hit visits its rows twice, and reads a summary's pages where totals used to suffice.

**Test.** The rule case `uncalled-structural-record`, which fails with the binary of 0.2, and `feature_pairs`.
