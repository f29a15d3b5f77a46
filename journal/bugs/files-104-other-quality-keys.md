# Qualities under other keys were ignored, and an unsplit AD was misread

**Found by** an independent tester of 0.4. `0/0` with RGQ 0 was a witness, and balanced calls had a low quality after `bcftools norm -m-`.

**Cause.** Only GQ and DP were read, and the length of AD was not compared with the number of alleles.

**Fix.** The quality is the first of GQ, RGQ and GQX. The depth is DP, DPI, or for a carrier the sum of AD or LAD. AD and LAD give a balance only with one value for each allele.

**Limit.** A stored signature is a hash, so of the summaries of 0.4 only those of Strelka and its relatives are known to be affected. A review showed that all-sites calls with RGQ stayed wrong, so a summary of 0.4 with over four records for each carried allele on a contig without blocks is outdated too.

**Test.** `test_reference_call_without_confidence_is_no_witness` and `test_quality_of_a_carrier_follows_only_from_its_own_reads`.
