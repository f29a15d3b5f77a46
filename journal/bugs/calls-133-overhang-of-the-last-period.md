# A computed summary has missing calls after a contig's last period

**Found** by the load driver's model, as 1 of 16,000 answers of the `surge` scenario on the `full` profile: `chr7:3145791:C:A` had 2,998,414 unlisted people instead of 3,000,000. `ed4577ef` gives the same numbers.

**Cause.** It is a fault of the generator, and the service reads its input correctly. A block holds its tracks for 64 bases past its end. The computed summary repeats the pages of the second period, so its last block has
the missing calls of a next period that the VCF lacks. For site01 they are at offsets 42 to 45 and 63 of every period, and after the last one, where `tabix` shows no line.

**Fix.** The generator encodes the period once more without a successor, and each contig ends with the pages that differ. All earlier pages are still a prefix of the longest contig's.
The VCFs, the other pages and the workload's draws are unchanged, and the workload no longer avoids those bases, as it did at first. A site's template takes one more period to encode.
No loci in a period's first 64 bases would be exact too, but changes the data of every measurement.

**Test.** `computed_summary_has_no_missing_calls_after_the_last_period`.
