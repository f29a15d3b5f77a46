# Wrong answers from summaries of 0.2

**Found by** the tester of summaries. Summarizing again repairs each.

| Symptom | Cause | Fix | Cost |
| --- | --- | --- | --- |
| A line without GT stayed "present" after a person of its file was withdrawn. | Version 3 gives each person of the file their own evidence. | A reader turns it into shared evidence, which the withdrawn person's presence on the row cancels. | Another multi-sample file's line of the same variant becomes inconclusive too. |
| A breakend in two spellings was two equal rows. | Respelling skipped collisions. | A reader merges both rows by person. | Such a page is read with its calls. |
| A region between two breakends was "absent" (absent-18). | Version 3 has no junction rows. | A worker lists the contig's breakends from the Keys pages, and checks those above the region for a carrier. | One read of those pages for each worker and contig with structural variants, and a read for each breakend above a region without a hit. |
| A person with both spellings counted twice in the `allele_count` of a large region. | Stored totals sum both rows. | The same pass over the Keys pages lists the positions with two spellings, and a count reads their rows in place of totals. | The first count with totals reads those pages too, and each such position costs a page of calls. |
| People had the gaps of their stratum's majority. | Pages count by stratum. | [Refined strata](count-21-refined-strata.md). | See there. |

A first guess was that the line without GT lacked its file. The people on its row identify it well enough.

**Tests.** `test_version_3_summaries.py`, and `test_person_with_both_spellings_counts_once_in_stored_totals` in `tests/upgrade`.

## Gaps were estimated

**Found by** the tester of summaries, by comparing a summary of 0.2 with its files. `sample_count` was 8 where the files gave 6, and 1 where they gave 3. Two of 51 seeds gave a false "absent".

**Cause.** Version 0.2 stores no clusters for a file that has many, and `create_outline` dropped its distribution. Such a file got no gaps,
and the sparse files that kept their clusters got gaps from only each other. Stored clusters were also not simplified as those of files are.

**Fix.** `ClusterScan` recovers the clusters from the rows of one person of each such file, by type. If SNVs or indels alone have a gap, the person's files count as split by type.

**Options.** Uncovering every such file would have made all structural variants of an ordinary dataset inconclusive. Dosages pages are smaller, but have no types or reference calls.

**Cost.** For each worker, registration and contig with such a file without targets: the update state again, and [a sample of the Calls pages](count-42-false-gaps-of-a-large-old-summary.md).

**Failed attempt.** Four rounds of 32 MiB read 105 MB of a summary of 113 MB. The tester of summaries got partial answers for a carried SNV at 20 Mbit/s.

**Test.** `test_previous_summary_gaps.py` in `tests/upgrade`.

## No fix is possible

| Symptom | Why two situations look the same |
| --- | --- |
| A withdrawn person's sites-only file stays "present": `test_old_summaries.py`. | The file's `person` is stored only inside a hash with its size and modification time, so it equals a file that belongs to nobody. Distrusting all would drop every hit of a sites-only file after any withdrawal. |
| A line without GT stays for a structural variant, or if 0.2 itself left the person out. | The first has the same bits as a copy number. In the second, the row no longer has the person, and equals the line of another file of the same remaining people. |
| A missing shard is unnoticed if it is under 1,000 mean distances, or its files have targets, and 0.2 stored no clusters for them. | Rows do not name their file, so the extents of the shards are unknown. |
| Dosages of several symbolic ALTs are estimated. | The rows do not say which ALTs shared a record. |
| The files can enter a second dataset under other paths. | Only a hash of each whole relative path is stored. |
