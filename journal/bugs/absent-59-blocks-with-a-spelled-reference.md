# Reference blocks with a spelled REF covered nothing

**Found by** a developer; a regression of absent-48. A file of only blocks like `AAAA <*> END=... GT:GQ:DP:MIN_DP`, written by hand after the output of FreeBayes, was inconclusive for every SNV.

**Cause.** A line with END and a REF of several bases counted as a repeat genotyper's.

**Fix.** It is a reference block if its ALT is `<*>` or `<NON_REF>`, its REF ends at END, and it has GT and MIN_DP but no SVTYPE. Merely letting it cover small variants would make a block with DP 0 "absent".

**Cost.** Such a file is a gVCF once it is summarized and registered again, so its person is missing outside its called lines. A block without GT is still no call, whatever its REF.

**Test.** `test_reference_blocks_with_a_spelled_reference` in `test_overlapping_lines.py`.
