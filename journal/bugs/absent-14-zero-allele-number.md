# AC=0 with AN=0 hid a sites-only record

**Found by** the tester of reported limits: after `bcftools view -G` on calls without genotypes, a listed variant was "absent".

**Cause.** The rule that a count among no alleles is no count applied only to lines with GT.

**Fix.** It applies to every line whose calls are not counted, so the variant is present without a count, as with a `./.` column.
"Inconclusive" would have made the answer depend on whether the column was dropped.

**Cost.** A site at which a cohort has no call at all, as in one public test file, is now present without a count. A summary of 0.2 lacks such records until it is written again.

**Test.** The rule case `sites-only-without-alleles`.
