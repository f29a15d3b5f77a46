# A combined gVCF and a forced merge were accepted

**Found by** an independent tester of 0.5.

| File | Wrong answer | Cause | Fix |
| --- | --- | --- | --- |
| CombineGVCFs' output, whose every GT is `./.` | A carrier with AD 15,15 was "absent" beside another dataset's witness. | The rule for a caller that does not genotype excludes a file with blocks. | Refused if it has several samples. Reading it as sites-only would lose its blocks without reads. |
| `bcftools merge --force-samples` | The column `2:NAME` counted as another person, and outlasted the withdrawal of `NAME`. | Names are compared whole. | Refused unless the name is generic, because that option also merges different people named `SAMPLE`. |

Registration and `summarize` check a file when they read it, so one that 0.4 has registered stays until it changes.

**Tests.** `test_combined_gvcf_without_any_call_is_refused`, `test_second_column_of_a_forced_merge_is_refused_unless_its_name_is_generic`.
