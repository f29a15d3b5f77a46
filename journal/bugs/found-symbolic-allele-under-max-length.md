# `max_length: 10` counted an insertion of 300 bases

**Found by** a tester's lead.

**Cause.** The length of a symbolic insertion, of a breakend and of a symbolic allele without an end is unknown, and met every limit.

**Fix.** Under a limit below 50, such an allele is no hit, unless its SVLEN is within the limit. One that can still be that short makes the region inconclusive.

**Cost.** Under a `max_length` below 50, a symbolic allele that is that short but states no length is no hit.

**Test.** `test_short_maximum_length_counts_no_symbolic_allele_of_unknown_length` in `test_coverage.py`.
