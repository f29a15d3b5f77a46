# A panel or an exome without targets covered whole contigs

**Found by** the testers of answers and of known limits. An SNV was "absent" 1 Mb from a panel's nearest record. A summary also accepted five exomes
beside one genome, and an updated summary stayed refused after its exomes had got targets.

**Cause.** The only check needed an annotation and 1,000 records. For a summary it used one sample of positions, from which no file was ever removed.

**Fix.** `CoverageResolver`, which registration and `summarize` share, judges the files of each set of people against the bases that they would cover:
by their mean distance, by their clusters, and by a histogram of the distances up to 10 kb that the scan collects. A summary stores the finding, and derives it again in each update.

**Options.**
- The sample of positions shows exons only in small files: 2,048 of an exome's records are about evenly spread.
- A rule for each file would refuse a cohort's short last shard.
- A new field in the stored surveys would have made earlier registration records unreadable, so the results of the scan are flags among a file's kinds.

The check by annotation remains for the dataset as a whole, and a summary now keeps its sample by file.

**Cost.** Sparse genomes, such as somatic calls, need `whole_genome` in each registration. Each file without a summary is scanned once more.

**Tests.** `test_panel_or_exome_needs_targets`, `test_genome_gvcf_and_structural_file_need_no_targets` and `test_updated_summary_is_accepted_once_its_exome_has_targets` in `test_coverage.py`.
