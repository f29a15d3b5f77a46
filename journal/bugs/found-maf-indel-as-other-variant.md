# A MAF indel was answered as its rsID's SNV

Finder: the tester of lists.

A deletion with the allele `-` was "present" because of an SNV.

Cause: the alleles were dropped, and the bare rsID was sent.

Fix: the row is invalid.

Cost: it is invalid also if the rsID is that of the indel.

Test: `deletion_of_a_maf_file` in `tests/lists/cases.toml`.
