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
A file that 0.2 registered without a summary has none until it is registered again: its entry does not tell breakends from other structural calls, so each region
without a hit would have to read the file from the start of the contig. That was not attempted.

**Tests.** The last four of `test_implied_lines.py`.
