# One file's records closed another file's gap

**Found by** the testers of answers and of known limits. With a shard missing, an SNV in it was "absent" if the dataset also had a
structural file, another batch of people or a withdrawn person's file there. A shard of 50 kb was missed anyway, and an updated summary
had other gap edges than a rebuilt one.

**Cause.** There was one list of gaps for each contig, from the records of all files. After a removal, a summary derived it from its
rows, whose spans are not those of the records.

**Fix.** That list stays, without the files of withdrawn people. Each file also gets its own gaps, from the files with the same people and
the same kind of record (`CoverageResolver`, which registration and `summarize` share). People with different gaps are in different strata.
The extents of shards give a second, finer rule. A summary keeps the spans that its rows do not show, and derives the dataset's list in the
same way for a first build and an update. A record's span now includes its left-aligned position.

**Options.**
- Only each person's own files: simpler, but many sparse files show gaps only together, so it would have added wrong answers.
- Exact gaps for each person: one stratum for each genome, so Counts pages would grow with the people. Edges near a shared gap are aligned
  instead, and above 16 lists the closest are united, which only removes coverage.
- Gaps as a part of the file's profile: the order of profiles is in each stored call, and would have changed in an update.
- A new field in the catalog: a coordinator of 0.2 would drop it during an upgrade. The gaps are entries of the map of targets.

**Earlier data.** The catalog derives the gaps of a dataset of 0.2 from its stored surveys, and a worker those of a version 3 summary from
its update state. Neither separates the small and the structural records of one file, so a gap inside such a file needs a new registration or summary.

**Cost.** Summary version 4, whose first update reads every file. The first registration after the upgrade scans each file without a summary.
One more read when a worker loads a version 3 summary. More strata where files have different gaps. Not timed.

**Tests.** `file_coverage` in the cluster tests, `dataset_upgrade` in `fedvar-protocol`, and the unit tests of `gaps.rs`.
Two tests of `dataset_rules` counted a person inside their own gap, and now expect one person fewer.

## Carriers of a homozygous deletion were off target

**Found by** the tester of this fix; a regression. A genome has no SNV inside such a deletion, so that was its own gap, and the deletion's frequency was 0.

**Fix.** A file's gap applies to structural variants only outside the file's structural records, or in a missing shard. That costs a third list of intervals.
Dropping the gaps for all structural variants would have made a deletion "absent" beyond the end of a truncated file.

**Test.** `homozygous_deletion_is_on_target_inside_its_own_gap`.

## One person's gap uncovered a whole version 3 summary

**Found by** the tester of this fix; a regression. One of ten genomes ended early, and nobody was covered there, because a stratum got the union of its people's gaps.

**Fix.** The gaps of the majority left counts inexact, and were replaced by [refined strata](count-21-refined-strata.md).

**Test.** `summary_of_version_3_covers_people_despite_exchanged_alleles_and_one_short_file`.

## An indel file, or structural records, still hid missing SNVs

**Found by** the tester of this fix. An SNV was "absent" in a missing SNV shard beside a whole indel file, and on a contig where a merged file had only deletions.

**Fix.** Files without SNVs are a class of their own, and take the gaps of their people's SNV files; those take the indel files' missing shards. A file with 1,000 small records
covers small variants on a contig without any as if it had no record there.

**Cost and limits.** An indel is inconclusive in a missing SNV shard, because a file's types are only "small" or "structural". For the same reason, people who have only an indel
file still cover SNVs unless the dataset declares its types.

**Tests.** `indel_file_hides_no_missing_snv_file` and `contig_with_only_structural_records_covers_no_snv`.

## A worker that was upgraded first kept a definition without gaps

**Found by** the author of this fix. Only a coordinator of 0.3 derives the gaps of an earlier dataset, and a worker fetched each definition once.

**Fix.** Each page says whether it is upgraded. A task from a coordinator of 0.3 makes the worker replace any other definition, and purge what it cached for it.
A timer would have left a period of wrong answers from upgraded nodes. Refusing pages of 0.2 would have stopped a cluster whose workers are upgraded first.

**Test.** `definition_from_protocol_version_2_is_fetched_again` in `fedvar-worker`.

## One multi-allelic record made a complete indel shard a gap

**Found by** the tester of the fix for indel files; a regression. With all shards registered, an SNV in the middle one was inconclusive.

**Cause.** One SNV allele took that indel shard out of the class of indel files. The class then had a missing shard, which the SNV files took over.

**Fix.** The missing indel shards are computed again with each file of at least 30 records that lies mostly inside both those gaps and denser files with SNVs.

**Options.** A class by the share of SNVs needs a count that no stored survey has. Dropping the whole gap would hide a missing shard next to that file.

**Limits.** An SNV file still hides the missing indel file of a contig, or a missing last indel shard of two: `test_missing_indel_file`.
That was not attempted, because with today's classes every indel file with one SNV would seem missing. A merged panel that is split by type covers nobody
on a contig where its only calls are indels, because that looks like a missing SNV file.

**Test.** `indel_shard_with_a_multiallelic_snv_is_not_missing`.

The exchange of gaps between SNV and indel files has since been [replaced](absent-19-files-split-by-type.md).

## A person who was withdrawn only in the sheet hid a gap of sparse files

**Cause.** Sparse files had only the gaps of all of them together, so one file closed a gap of the others, and a summary's gaps are fixed when it is written.

**Failed attempt.** A sparse file also got the gaps that files with two thirds of the records share. That
[gave wrong frequencies](found-majority-gaps.md) on complete files, and was undone.

**Fix.** A summary has a page for each contig with sparse files, with each file's people and clusters. A worker derives the shared gaps again from the remaining
files, by the unchanged rule, and adds them to the strata. For version 3 it builds that page from the update state.

**Options.** The update state of version 4 has the same data, but about 10 kB for each genome, which every worker would read after each withdrawal.
Gaps in the loaded head would be wrong, because a worker passes the head on to the next registration.

**Cost.** About 60 bytes for each file and contig, and one read for each contig after such a withdrawal.

**Tests.** `test_person_who_is_withdrawn_only_by_the_sheet_hides_no_gap`, whose control without a withdrawal is restored, and
`test_withdrawn_person_hides_no_gap_of_structural_files_beside_genomes` in `test_coverage.py`; `test_withdrawn_person_hides_no_gap` in `test_version_3_summaries.py`.

## The same withdrawal still hid a gap of genomes

**Found by** the tester of summaries. 20 genomes lacked 400 kb that a withdrawn one had, and an SNV there was "absent".

**Cause.** The dataset's gaps are shorter than a single file's. The page was written only beside a sparse file, held only a dense file's own gaps, and gave no gaps beside a gVCF.

**Fix.** Each contig with several files has the page, with the clusters of all of them. The intervals in which over 1,000 files have records are stored once, and left out of each dense file.

**Cost.** About 40 bytes for each file and contig, and the clusters of at most 1,000 files at any position. A withdrawal in only the sheet of more than 1,000 files opens no gap that all of them closed.

**Tests.** `test_withdrawn_genome_hides_no_gap_of_dense_files` and `gap_that_few_files_close_opens_without_them`.
