# Declared types of both kinds applied to every file

**Found by** the tester of answers. Under `--variant-types SNV,INDEL,DEL,DUP`, in a dataset of small-variant files and CNV files, a person with only a CNV file
was reference for SNVs, which made them "absent". People without a CNV file were reference for a `<DEL>`.

**Cause.** The declaration replaced each file's own kind.

**Fix.** If the declaration has `SNV`, a file that covers no small variant by its records keeps only the structural types. A file of structural variants
does so only if `DUP`, `CNV`, `INV`, `BND` or `SV` is declared: under `SNV,INS,DEL` it can be an SNV caller's file with one long indel. A file of neither kind does so only if it has a segment, as a ploidy VCF has.
Workers apply this, so registered datasets need no refresh.

**Failed attempt.** If somebody had a file of each kind, every file kept only the declared types of its own kinds. The tester of coverage showed that people whose CNV file had no structural call
left the denominators (0.25 became 1.0), that one shard with a deletion of 52 bases had the same effect, and that a withdrawal changed the rule. It was removed.

**Cost.** With one caller of both kinds and such a declaration, a person whose only records are structural is not in the denominators of small variants, as without a declaration.

**Tests.** `test_file_of_only_structural_records_covers_no_declared_small_type` and the five tests after it in `test_file_kinds.py`.

**Open.** Each has an expected failure in `tests/coverage/test_declared_kinds.py`.

- People with only a small-variant file are reference for the declared structural types. With one caller of both kinds, most panel files look the same. Registering each caller's files as a dataset avoids it.
- `DEL,DUP` on CNV files makes a short deletion "absent", because `DEL` includes it. Narrowing was not attempted: a structural caller's short calls show no kind, so a declaration is the only way to cover them.
  Declaring `CNV` or `SV` avoids it.
