# A row counted another dataset's uncalled people as reference

**Found by** the tester of answers, as a regression of absent-12. One dataset had a carrier, and another a line with the ALT `.` on which 8 of 9 people had no call. The variant's
query gave a frequency of 0.5, and its row 0.1, so that `max_carrier_frequency` listed it as rare.

**Cause.** Only a lookup applied those lines. A row adds each dataset's baseline, which did not have them.

**Fix.** The baseline has their effect on each small class at each of their bases, and on each variant that the dataset lists there. It is counted by the code of lookups.

**Options.** The rows already hold those lines, but their counts are those of an SNV, and a sum over sites does not tell which dataset lists a variant.

**Cost.** A field of protocol 3, for which the helpers for versioned fields moved to `fedvar-evaluate`. Rows of an all-sites VCF take a second pass, and about 100 bytes for each run of bases with equal missing counts.
The pass counts one class where the files cover all small types alike, and is skipped if the filter keeps no small variant.

**Test.** `test_row_counts_the_lines_without_alternate_allele_of_another_dataset` in `test_implied_lines.py`.
