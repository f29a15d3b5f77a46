# The second breakpoint of a translocation was "absent"

**Found by** the tester of answers. Delly, Sniffles, cuteSV and GATK-SV write one record for a translocation, and a search for `BND` in the partner gene was "absent".
So was a region between two breakends of which the file had only the higher one, or with `pass_only` only that one passed.

**Cause.** No index and no summary has anything at the mate's position.

**Fix.** A scan links each breakend to its mate, by its ALT or by INFO/CHR2, and keeps the links that no record of the file returns, or only one that fails FILTER. Summaries store them, and registration
puts them into the catalog and adds the mates' contigs to the dataset. A region or a structural variant without a hit that such a mate can affect reads the linked record. If one of the
query's people may carry it, the reason is `related_variants`.

**Options.** Removing `BND` from the coverage of the mate's contig would have made whole chromosomes inconclusive, and another dataset could still have answered "absent".
A line at the mate's position would need a second pass in `summarize`, and no index could find it.

**Cost.** About 300 bytes of memory for each such breakend, in a coordinator and in a worker, up to the limit of outage-36; a new field of protocol 3 and of a summary's description; and one read for each mate in a target without a hit.
A dataset has no hot block at a carried mate. Earlier summaries and scans, and unverified files, have no links.

**Tests.** `test_mate_without_a_record_is_inconclusive` and the three after it in `test_structural_calls.py`.
