# `<*:DEL>` and repeat alleles made large deletions "absent"

**Found by** the tester of answers, with GATK 3.4's spanning deletion and with ExpansionHunter's file beside a file of small variants.

**Cause.** Any symbolic allele showed a structural caller, and so did a file with only long alleles.

**Fix.** `<*:DEL>` is a placeholder, like `*`. `<STRn>`, `<CNV:TR>` and a record with INFO/TRID or REPID show no kind of caller.
ExpansionHunter's line for a reference call has END, and made its person's SNVs missing as in a gVCF. It is no block now.

**Cost.** A file with only such alleles covers nothing, unless its dataset declares `variant_types`. Its calls still count. Existing datasets keep their coverage until they are summarized and scanned again.

**Tests.** `test_spanning_deletion_of_gatk_3_is_no_variant` and `test_repeat_genotyper_covers_no_deletion` in `test_structural_calls.py`.
