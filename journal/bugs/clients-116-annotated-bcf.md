# An annotated BCF had short spans, and genotypes changed from VCF 4.4

**Found** by an independent tester of 0.4. An indexed query missed a deletion with only SVLEN. `0|1` became `/0|1`, and `.` became `|.`.

**Cause.** `rlen` came from END alone. The first allele's phase followed the specification's text, and htslib before 1.22 never sets it.

**Fix.** `rlen` is the longest of REF, END, SVLEN and LEN. A leading phase is printed only if the file sets one anywhere, which costs a pass over the genotypes of a BCF 4.4 file until the first. A lone `.` is unphased.

The same change keeps the permissions of a replaced output: `annotate FILE -o FILE` had made a patient's file readable by all.

**Test.** `tests/clients/test_annotation_context.py`.
