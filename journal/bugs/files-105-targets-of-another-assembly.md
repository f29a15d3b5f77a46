# Targets of another assembly were accepted

**Found by** an independent tester of 0.4. With a BED file whose track line had `db=hg38`, 413 of 413 carried SNVs of a GRCh37 exome were "absent".

**Cause.** Only the density rule compared targets with records, and a tenth of them were near other exons.

**Fix.** `parse_targets` passes the header to the detector of the list parser, and compares the lengths of a Picard interval list. A header that names several assemblies passes, since lifted files have such headers. The service checks the targets of each dataset of 0.4 once.

**Limit.** The paths of files' own targets are not stored, so datasets of 0.4 with such files are unverified until the next registration or `summarize`. Without a reference `summarize` does not know the assembly, so the summary stores what its targets state, and registration compares it.

**Test.** `test_targets_that_state_another_assembly_are_refused`.
