# seqr and the GDI portal displayed hits as misses

**Found** by an independent tester of 0.4. By their source, seqr shows only `Homozygous` and `Heterozygous`, and the portal only result sets. Neither was run.

**Cause.** Hemizygous, half-called and uncounted carriers were in the other two sets. Beside an incomplete site, a hit had no result sets.

**Fix.** Every carrier is in one of the displayed sets, as at seqr's own node, and `info` has the exact counts. A hit keeps the result sets of the complete sites, without totals.

A count in the handover's ID would keep the sets exact, but the row would still read "Hom=0 Het=0". A 503 for the portal would hide a known hit. The cost: an uncounted hit shows as one heterozygote, which is a lower bound.

**Test.** `tests/clients/test_other_networks.py` and `test_incomplete_query_is_an_error_or_a_hit_without_totals`.
