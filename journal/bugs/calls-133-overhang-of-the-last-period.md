# A computed summary has missing calls after a contig's last period

**Found** by the load driver's model, as 1 of 16,000 answers of the `surge` scenario on the `full` profile: `chr7:3145791:C:A` had 2,998,414 unlisted people instead of 3,000,000. `ed4577ef` gives the same numbers.

**Cause.** It is a fault of the generator, and the service reads its input correctly. A block holds its tracks for 64 bases past its end. The computed summary repeats the pages of the second period, so its last block has
the missing calls of a next period that the VCF lacks. For site01 they are at offsets 42 to 45 and 63 of every period, and after the last one, where `tabix` shows no line.

**Not fixed at the root.** The workload now moves a uniform position that is within 64 bases of that end. Its random draws are the same. The benchmark was not run again with this change.
A last period of its own would break the rule that each contig's pages are a prefix of the longest one's. No loci in a period's first 64 bases would be exact, but changes the data of every measurement of this round.
