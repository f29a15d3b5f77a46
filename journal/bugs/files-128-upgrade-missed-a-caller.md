# The upgrade missed PLINK and Strelka under another name, and an update missed the repeat rows

**Found by** two independent testers of 0.5.

**Symptom.** An array or a Strelka gVCF that 0.4 had read kept its wrong "absent" if the manifest named its call set, or another `##source` line came first. `summarize` then reused the old data, and marked it as current.
Without `--reference`, it also marked a summary of 0.4 as current without adding the repeat rows.

**Cause.** 0.4 stored only the name of a call set, and the rule read the caller from it.

**Fix.** The service reads one header of each plain call set that can be an array. `summarize` reads one header of each pipeline of a summary of 0.4, and reads all files again for PLINK, GQX or RGQ, which it also missed in an all-sites file beside a gVCF. Its first update needs the summary's reference.

**What has no fix in the service.** A summary of 0.4 has no header, and its files need not be served, so only `summarize` can tell. Outdating every call set that could hide such a caller would outdate nearly all.
The upgrade steps name these summaries, and those of single files. A gCNV summary is outdated for its structural variants, so its next `summarize` reads it again; until then it keeps the counts of [calls-126](calls-126-haploid-copy-number.md).

**Tests.** `test_caller_is_recognized_under_another_name_of_its_call_set` and `test_first_update_of_a_summary_needs_its_reference`, on a cluster that 0.4 wrote. `test_summary_of_an_unrecognized_caller_gives_no_absent_before_its_update` is expected to fail.
