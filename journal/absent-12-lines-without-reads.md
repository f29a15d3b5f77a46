# "Absent" where the file said that there were no reads

**Found by** the testers of reported and known limits, in three forms: a gVCF with one line for each base, blocks with FORMAT/LEN, and `0/0` with DP 0.

**Cause.** Only a line with END was a reference block, every sample got the record's span, and DP was read only in blocks.

**Fix.** In the record collector, which files and summaries share: a line whose only ALT is `<NON_REF>`, `<*>` or `<X>` is a block of one base; each sample's
block ends by its LEN; and a call without an ALT is missing if its DP is 0.

**Options.** At first any such line made its file a gVCF, and the random datasets showed the effect of a stray one; it now takes two with GT on consecutive bases.
A line with the ALT `.` is still no block, because one monomorphic site would make a plain VCF a gVCF. The depth rule runs after the
test whether the caller genotypes, or a file of only such calls would become sites-only. It skips records with CN, where the missing call would turn into a loss.

**Cost.** A second pass over the samples of each selected record with DP; not timed. Summaries of 0.2 hold the earlier calls, and a file that 0.2 took for a
plain VCF stays one, until they are summarized or registered again.

**Tests.** The rule cases `gvcf-line-for-each-base`, `block-length-of-each-sample` and `reference-call-without-reads`. `genotype-is-authoritative` now expects two missing people.
