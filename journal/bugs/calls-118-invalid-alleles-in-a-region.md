# Exchanged REF and ALT gave "absent" for a protein change, `lof` and a region

**Found by** an independent tester of 0.4. A stop codon that a file writes with REF and ALT exchanged, or on the other strand, or with `N`, made its variant inconclusive. Its protein change, `lof` and a filter by alleles were absent. If everybody had the stop, so was the whole gene.

**Cause.** Only a lookup compared a record with the reference. A region took its alleles as written, and needed a carrier of ALT.

**Fix.** `Misreading` tells what such a record can stand for: the exchanged variant, any SNV, or any small variant. A region without a hit has `related_variants` if it may keep one of those, and a hot block gets the record as a possible interval. Such a record has no certain consequence. The tester proposed a possible interval at decoding, which would have outdated every summary. The rows have all that is needed, so existing data is right at once.

**Cost.** A region's miss compares the REF of each of its rows with the reference, and so does the load of a hot block.

**Test.** `test_invalid_alleles.py`.
