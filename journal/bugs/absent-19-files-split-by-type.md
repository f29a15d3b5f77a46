# A file covered small variants of a type that it does not have

**Found by** the testers of the fixes for gaps, and of the clients. An SNV was "absent" for a person with only an indel file, and on a contig where a sparse file had only
deletions. An indel was "absent" where the indel file was missing beside one or two SNV files.

**Cause.** A file's types were only "small" or "structural". SNV and indel files exchanged their gaps to make up for that, by rules that guessed the type from the density.

**Fix.** The scan counts records of only SNVs and of only indels. Where people's files were split, each type has its own gaps, from the files that have it, and the exchange is gone.
A contig with only structural records covers no small variant, at any record count.

**Options.** New types in the file's profile would have changed the order of profiles in every stored call, so they are lists of gaps. A class for each kind of file fails
for a short last shard, which is alone in its class and has no gaps.

**Cost.** An indel is inconclusive in 1,000 or more SNVs without one, and an SNV in 30 or more indels without one. Two more lists of gaps for each such file and contig.
Version 0.2 did not count indels, so its file with SNVs beside a [large enough](found-upgrade-drops-indel-coverage.md) indel file covers only substitutions.

**Tests.** `test_sparse_file_covers_no_snv_on_a_contig_with_only_structural_records`, `test_person_without_snv_file_covers_only_indels` and
`test_snv_file_hides_no_missing_indel_file` in `test_coverage.py`.
