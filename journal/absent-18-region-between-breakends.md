# A region between two breakends was "absent"

**Found by** the tester of real inputs. A deletion that is written only as two breakends overlapped nothing between them.

**Cause.** A breakend's span is its own base.

**Fix.** The decoder adds a line for the junction, from the first breakend to its mate. On it, the carriers have no call and the others are reference; in a sites-only
file it has a fourth kind of evidence. No count or row includes it, and a region without a hit that overlaps it has the reason `related_variants`.

**Options.** A list of junctions in the catalog would grow with every sample. A search of the contig before each empty region would read whole chromosomes.

**Cost and limit.** No index stores that span, so queries of files read further left: by up to 1 MiB in a structural file, and 64 KiB in one with small variants. A longer
junction in a larger file needs a summary: `test_distant_breakend_in_large_file` in `tests/known_bugs`. An unbounded margin would make each SNV query of a merged genome read its chromosome.

**Tests.** `test_region_between_breakends_is_inconclusive` and `test_junction_of_a_withdrawn_person_is_not_related` in `test_coverage.py`.
