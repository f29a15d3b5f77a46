# A region between two breakends was "absent"

**Found by** the tester of real inputs. A deletion that is written only as two breakends overlapped nothing between them.

**Cause.** A breakend's span is its own base.

**Fix.** The decoder adds a line for the junction, from the first breakend to its mate. On it, the carriers have no call and the others are reference; in a sites-only
file it has a fourth kind of evidence. No count or row includes it, and a region without a hit that overlaps it has the reason `related_variants`.

**Options.** A list of all junctions in the catalog would grow with every sample. A search of the contig before each empty region would read whole chromosomes.

**Cost.** No index stores that span, so queries of files read further left: by up to 1 MiB in a structural file, and 64 KiB in one with small variants.
An unbounded margin would make each SNV query of a merged genome read its chromosome.

**Tests.** `test_region_between_breakends_is_inconclusive` and `test_junction_of_a_withdrawn_person_is_not_related` in `test_coverage.py`.

## Junctions that the margin missed

| How it showed | Fix |
| --- | --- |
| The junction was longer than the margin of a large file. | Registration lists those junctions. A region without a hit reads the first breakends of those that reach it. [Groups of them](found-junction-search-read-the-contig.md) cost too many reads. |
| Its file had a summary, and was read by its index beside a file without one. | The summaries are also asked for the region's first base. |
| It lay in a pseudoautosomal region of Y, whose decoder inferred none, because the ALT has the mate's position on Y. | It is inferred on Y, and its part in the region moves to X. |
| It started on Y before the second such region. | A region there without a hit also searches Y. That search applies only the filter's types and lengths. |

**Options.** Answering "inconclusive" from the list alone needs no read, but would ignore withdrawals, `people` and the filter.

**Cost.** A field of the catalog and of protocol 3. A dataset has no hot block inside such a junction. Workers [derive the junctions](count-16-old-summaries.md) of a summary of 0.2.

**Tests.** The last four of `test_implied_lines.py`.

## Files that 0.2 registered without a summary

A region deep inside a long junction was "absent". For a file with only that breakend, the first query was "absent" and later ones were inconclusive.

**Cause.** Their entries list no junctions, and do not tell breakends from other structural calls.

**Failed attempt.** The catalog marked each contig whose stored survey shows a structural caller, and each worker scanned it once for breakends, up to 128 MiB.
The tester of summaries found that worse than the bug, and it was undone with its catalog field.

| Input | Without the scan | With it |
| --- | --- | --- |
| A file of 105 MB with one `<DEL>`, a site latency of 50 ms, and `records` of 1 kb with hits | 4 rows in 0.1 s | Partial with no row after 9.8 s |
| The same at 30 ms | | 9.1 s or partial; two workers read about 200 MB, where 0.2 reads 80 kB |
| The same at 10 ms with `--cache-mib 0` | | Each query scanned again, in 5.0 to 5.3 s |
| A file of 146 MB with one `<DEL>` and no breakend | An empty region is absent | Every unfiltered empty region of the contig was inconclusive. Most real cohorts are above the bound. |
| Three shards with a `<DEL>` each, of which the third is deleted | The first shard's queries are complete | Its `records` query was partial, and so was each later count |

**Fix.** The catalog gives such a dataset unknown mates on every contig, and unknown junctions on each contig whose stored survey shows a structural caller. That needs no read.

**Cost.** Until the dataset is registered again, these are inconclusive without a hit, even if it has no breakend: a breakend, a region filtered for `BND` or `SV`, and on the contigs with junctions one filtered for `DEL`, `DUP`, `CNV` or `INV`.

**Not tried.** One scan in the background that stores the links in the catalog. It would read whole cohorts against their sites' daily limits without a steward's request.

**Test.** `test_structural_region_of_a_file_is_inconclusive_until_it_is_registered_again`.

## Regions below many breakends of a summary of 0.2 were inconclusive and slow

**Found by** the tester of summaries; a regression, with `pass_only` below 70 filtered breakends.

**Cause.** At most 64 breakends were checked for a carrier, one after the other.

**Fix.** Up to 1,024 are checked, 32 at a time. A lookup of the breakends themselves would need their bases, which must not outlive the site's TTL. A region is therefore
still inconclusive above that limit, or if somebody has another structural variant at a breakend's position.

**Test.** `test_region_below_many_filtered_breakends_is_absent`.

## A mate without a record, in a summary of 0.2

**Fix.** A worker derives the links once from the Keys pages of all contigs with structural calls, up to 4 MiB, 128 contigs and 32 files. Beyond that, or with a symbolic breakend, whose CHR2 the summary lacks,
the mates are unknown as above. A query with a hit reads no other file's summary for them.

**Cost.** Those reads, once for each worker. A small dataset with several files' summaries has no hot block before them.
A query without a hit is inconclusive if they take three quarters of its timeout, and they continue for the next one.

The tester of summaries found two regressions of the first version. A query waited for 22 shards of a slow site until it was partial: `test_unread_mates_of_another_shard_leave_the_site_complete`.
Unknown mates also applied to repeat alleles, which have none: `test_unknown_mates_do_not_apply_to_a_repeat_allele`.

**Tests.** `test_mate_without_a_record_is_not_absent`, and the last two of `test_previous_registrations.py`.

## Open: unknown links do not apply to every query

An unfiltered region, and a structural variant other than a breakend, can still be "absent" where the links are unknown. In such a summary, so can a region filtered for `DEL`, `DUP` or `INV` below a junction's only record.
Such a link can be anywhere, so applying it would make every region without a hit inconclusive, for which the failed attempt was undone.

**Test.** `test_unfiltered_region_between_breakends_of_a_file_is_inconclusive`.
