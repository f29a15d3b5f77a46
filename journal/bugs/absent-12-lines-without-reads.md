# "Absent" where the file said that there were no reads

**Found by** the testers of reported and known limits, in three forms: a gVCF with one line for each base, blocks with FORMAT/LEN, and `0/0` with DP 0.

**Cause.** Only a line with END was a reference block, every sample got the record's span, and DP was read only in blocks.

**Fix.** In the record collector, which files and summaries share: a line whose only ALT is `<NON_REF>`, `<*>` or `<X>` is a block of one base; each sample's
block ends by its LEN; and a call without an ALT is missing if its DP is 0.

**Options.** At first any such line made its file a gVCF, and the random datasets showed the effect of a stray one; it now takes two with GT on consecutive bases.
A line with the ALT `.` is still no block, because one monomorphic site would make a plain VCF a gVCF. The depth rule runs after the
test whether the caller genotypes, or a file of only such calls would become sites-only. Records with CN were [skipped at first](found-zero-depth-beside-copy-number.md).

**Cost.** A second pass over the samples of each selected record with DP; not timed. Summaries of 0.2 hold the earlier calls, and a file that 0.2 took for a
plain VCF stays one, until they are summarized or registered again.

**Tests.** The rule cases `gvcf-line-for-each-base`, `block-length-of-each-sample` and `reference-call-without-reads`. `genotype-is-authoritative` now expects two missing people.

## A line with the ALT `.` and the GT `./.`

It was no variant and no block, so its people were unlisted. If somebody on it has no call, it is now a line whose ALT is its REF. A small variant counts the people of such
lines at its first base. At first they [stayed unlisted for a variant that exists](count-36-uncalled-line-beside-a-carrier.md).

**Test.** `test_missing_call_without_alternate_allele_is_not_reference` in `test_coverage.py`.

## Dataset summaries of 0.2

They hold `0/0` and no depth, so a call with 30 reads and one with none are the same bytes. On a small variant without any carrier, their calls now count as missing, until the summary is updated.
Distrusting the calls beside a carrier would have made every frequency 1.

**No fix is possible** for the rest without the source files: a call with DP 0 beside a carrier, a line with the ALT `.`, and a gVCF with a line for each base left nothing that tells them from ordinary data.
Only "inconclusive" for every locus would be safe, and the upgraded cluster would answer nothing. Summaries of single files at first lacked this rule, because their strata come from the catalog; it now applies to each operation that reads one of an earlier version.

**Test.** `test_reference_calls_of_an_old_summary_prove_nothing_without_a_carrier` in `test_coverage.py`.

Version 0.2 summarized one file with DP 0 and with DP 30 beside a carrier. The two summaries differ only in the hash of the file's size and time, and in checksums.
`test_call_without_reads_beside_a_carrier_is_missing` shows the wrong answer, and is expected to fail.
