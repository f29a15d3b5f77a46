# The person of a gVCF without records was reference in all targets

**Found by** the tester of answers. In a panel of gVCFs, the file of a failed job had only its header. A locus without reads in the other files was "absent",
and the person was in every denominator.

**Cause.** An empty file took the small and the structural coverage of the files with its header, but not their reference blocks.

**Fix.** An empty file that covers small variants is a gVCF if a gVCF declares the same keys. If no file with records does, it is one if every small file declares the keys of a gVCF.
Its person is then missing. In a summary of version 3, whose strata are fixed, the file covers nothing.

**Options.** `NON_REF` or `MIN_DP` in the header proves nothing, because joint callers keep those lines.

**Cost.** An empty plain VCF with the keys of a gVCF in its dataset counts as a gVCF. Existing datasets keep their coverage until they are summarized and scanned again.

**Test.** `test_person_of_a_gvcf_without_records_is_missing` in `test_file_kinds.py`.
