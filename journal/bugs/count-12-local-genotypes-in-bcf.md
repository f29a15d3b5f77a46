# A BCF file with LGT was unreadable

**Found by** the tester of the operator's tools. It registered, and then made its site incomplete.

**Cause.** htslib encodes only the key GT as integers. LGT stays text, which the binary scan refused.

**Fix.** Such a field goes to the text scan.

**Cost.** One copy of each BCF record's LGT values. The time was not measured.

**Test.** `test_bcf_with_local_genotypes`.
