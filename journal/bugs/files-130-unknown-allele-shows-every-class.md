# files-130: one `<LOH>` record made a read-depth caller cover every structural variant

**Found by** an independent tester. A caller of 20 kb deletions then gave "absent" for a deletion of 200 bases, an inversion and an Alu insertion.

**Cause.** Any symbolic ALT that was no loss or gain showed both structural classes, and a call set with `other_sv` has no resolution.

**Fix.** An ALT of an unknown type shows no class. `<CPX>`, `<CTX>` and `<COMPLEX>` still do. A list of the harmless names (`LOH`, `ROH`, `UPD`) was the other option, and would make the next unknown name a witness again.

**Cost.** A file with only unknown types covers nothing until its classes are declared, and registration says so. Its hits count. Structural call sets of 0.4 are outdated anyway.

**Test.** `test_unknown_symbolic_allele_shows_no_class_of_its_caller`.
