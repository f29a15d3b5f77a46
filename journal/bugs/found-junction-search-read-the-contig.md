# A region query read half of its file to look for junctions

**Found by** the tester of the fixes for evaluation, as a regression of absent-18. With 200 distant junctions in a file of 24 MB, each repetition of a 1 kb query read up to 12 MB.

**Cause.** The catalog joined the junctions into 64 groups, which tiled the contig. Each search read whole groups past the cache, for any filter with a structural type, and also beside a hit.

**Fix.** Each distant junction is a [link](absent-33-mate-without-a-record.md) with its type. The filter selects links without a read, the first is read alone, and reads use the cache. Beside a hit, none is read.

**Cost.** The catalog's entry grows with the number of junctions. If none of the query's people carries one, it reads up to 256 positions.

**Test.** `test_region_under_distant_junctions_reads_at_most_one_of_their_records` in `test_structural_calls.py`.
