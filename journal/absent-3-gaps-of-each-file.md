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
