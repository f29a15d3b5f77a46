# Copy numbers that do not decide a genotype were read as one

**Found by** an independent tester of 0.5, with real output of SVIM 2.0.0, `delly lr` 1.1.6 and Dysgu 1.10.0, and with synthetic records of other callers.

| Record | Wrong answer | Fix |
| --- | --- | --- |
| SVIM's `<DUP:TANDEM>`, `./.` with CN 2, which means one more copy | The carrier was a reference call, and the witness of "absent", for 4 of 4 duplications. | No call, and the variant is not absent. It is not present either, because another caller's CN 2 is neutral. |
| Delly's spelled indel of under 50 bases with SVTYPE and `./.` | "Absent", 7 of 7. | The same, if nobody on the line is called. |
| `./.` with CN 1 on X | A female's loss was "absent". | The same. The decoder knows no sex, so a male's normal CN on a line of a loss is inconclusive too. |
| `./.` with CN 4 | `min_dosage` 2 was "absent". | It has one copy in every count, and an unknown zygosity for `min_dosage`. |
| XHMM's haploid `1` on an autosome, without CN | `min_dosage` 2 was "present". | The same. Its counts stay as the file writes them. |
| Dysgu's `<TRA>` with `CHR2_POS` | The mate was "absent". | That key is read. |

**Cause.** Each was read by the convention of another caller.

**The fix caused three bugs.** It left a cohort's CN 2 uncalled beside two carriers with CN 3, which gave the frequency 1; the rule now needs a line without another CN. It changed the reason of a line on X on which nobody is called,
which two rule cases showed. And an ALT without a carrier shared its calls with the other such ALTs, and lost the mark, which `feature_pairs` showed.

**Not changed.** A called GT wins over CN. So DRAGEN's `<DEL>,<DUP>` with `1/2` and CN 2 carries a deletion, which one haplotype has, and CNVkit's `0/1` with CN 4 is heterozygous.
Dysgu anchors a short deletion one base late, which only its own realignment could correct.

**Cost.** 0.4 cannot read a page of a summary with the new fact `UnknownZygosity`.

**Tests.** `test_copy_number_call_that_leaves_the_dosage_open_is_inconclusive`, `test_records_of_long_read_callers_are_not_absent`.
