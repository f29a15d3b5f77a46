# An annotation had a frequency of 0 for an inconclusive allele, and hid unconsulted datasets

**Found** by an independent tester of 0.4. An MNV whose two SNVs 188 of 441 people carry got `FEDVAR_AF=0`.

**Cause.** `build_annotation` kept the counts whatever the verdict, `homozygous_count` could not be null, and the status had no datasets.

**Fix.** The service clears the four values, so that the command line, Python and the API agree. The status has `unconsulted_datasets`, which the header, standard error, `attrs` and a Python warning name. The warning exists because Polars and Arrow tables have no `attrs`.

**With lifting it remained,** as a tester of 0.5 showed: the status had a dataset of another assembly only if no allele of the batch lifted to it. It now has it if any allele fails.
Every genome has such an allele, so the header alone would not tell which "absent" lacks the dataset. Each such record has `FEDVAR_UNLIFTED` (`test_annotation_marks_the_alleles_that_do_not_lift`).

An annotation does not name a dataset with an uncounted hit beside counted ones: its first plan stops at a counted hit, which is what makes it fast.

**Test.** `tests/clients/test_annotation_context.py`. The history check and the conformance suite now require the empty values.
