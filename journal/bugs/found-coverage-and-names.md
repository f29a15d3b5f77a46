# Further wrong answers from coverage and sample names

**Found by** the testers of the operator's tools and of the clients. The tests are in `file_coverage`, unless a row names a rule case.

| How it showed | Cause | Fix | Options and cost | Test |
| --- | --- | --- | --- | --- |
| With `--targets`, a missing shard was "absent". | No gap applied to files with targets. | Each file has a second list of gaps, from the extents of its shards only. | All gaps would uncover the targets beside every gene desert. A first rule, of 20 records in all, would have taken one patient's SNV and indel files for shards. Targets between a shard's last record and a long gap are now inconclusive. | `targets_do_not_cover_a_missing_shard_or_another_assembly` |
| A dataset that changed its assembly kept its BED file. | Omitted settings are inherited. | The request is refused until it states `targets_path`. | An explicit BED file of the wrong build is still not recognized. | The same |
| One call of 45 bases made a structural file cover SNVs. | Any small record showed a caller of small variants. | One with SVTYPE does not, unless it is an SNV. | Requiring an SNV would uncover a panel patient with only an indel. Data of 0.2 must be registered or summarized again. | `short_call_of_a_structural_caller_covers_no_snv` |
| CNV files named `SAMPLE`, and trios with `father`, merged people. | The check needed SNVs and wholly equal lists. | A known default name is also checked alone, and in structural files. | For every name, three structural callers of one patient would be refused. | `default_sample_name_is_refused_without_snvs_and_beside_a_unique_name` |
| A withdrawal under a file's former name was acknowledged and had no effect. | A summary took that name for one of a removed file. | It records such names, and both `summarize` and registration refuse their withdrawal. | A renaming before the first summary of version 4 is not known. | `withdrawal_under_a_former_name_is_refused` |
| A missing LF hid a record. | Registration did not count the columns. | Its scan refuses surplus columns. | One more pass over each line of the scan. | `two_records_on_one_line_are_refused` |
| `AC=0,5` on a line with one ALT was "absent". | The first value was taken. | Surplus values that are not all 0 are no count. | None. | Rule case `sites-only-without-alleles` |

With each public test file as the only dataset, the rule for SVTYPE makes 1,000 more of 13,577 SNVs inconclusive, in two structural call sets.

`symbolic_file_of_another_assembly_is_refused_with_a_reference` shows that a file of only symbolic alleles is checked by its declared lengths.

## A structural call set that 0.2 registered still covered SNVs

**Found by** the tester of this fix. The surveys of 0.2 do not say whether a short call has SVTYPE. A registered file with a structural caller's record, 30 records and no SNV
now covers no small variant after the upgrade, unless its dataset declares types. A version 3 dataset summary does not record which files have SNVs, and keeps its answer until it is updated.

**Test.** `structural_call_set_of_version_0_2_covers_no_small_variant` in `fedvar-protocol`.

## An indel call set of 0.2 was taken for a structural one

**Found by** the tester of the previous fix; a regression. With one spelled deletion of 1,200 bases, a dataset of only indels covered nobody after the upgrade.

**Fix.** A file keeps its coverage if neither the span of a record nor the records' mean distance exceeds 10 kb.
The span alone would not do: a public structural call set has only short, spelled records. Undoing the rule would have made SNVs "absent" in all such call sets.
A first version also inferred symbolic records from the number of REF comparisons. It failed for file summaries, because 0.2 compared only a sample.

**Limits.** Until a new registration, a sparse indel file with such a deletion stays inconclusive, and a dense structural call set
of only short spans covers SNVs as in 0.2. `test_structural_caller_in_old_summary` shows the latter for a summary.

**Test.** `indel_file_of_version_0_2_with_a_long_deletion_covers_small_variants` in `fedvar-protocol`.

## CNV files named `Sample_1` merged people

That name and five others are now default names too. Equal headers cannot replace the list, because one caller also writes a file for each type of one patient.
