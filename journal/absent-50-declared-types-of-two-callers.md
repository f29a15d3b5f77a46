# Declared types of both kinds applied to every file

**Found by** the tester of answers. Under `--variant-types SNV,INDEL,DEL,DUP`, in a dataset of small-variant files and CNV files, a person with only a CNV file
was reference for SNVs, which made them "absent". People without a CNV file were reference for a `<DEL>`.

**Cause.** The declaration replaced each file's own kind.

**Fix.** If the declaration names both kinds, a file of only structural variants keeps only the structural types. If somebody has such a file beside one of small variants,
the dataset has two callers, and every file keeps the declared types of its own kinds. Workers apply this, so registered datasets need no refresh.

**Options.** Narrowing the small files without such a pair would defeat the declaration's purpose: with one caller of both kinds, most panel files have no structural record.
So they still cover the declared structural types where nobody has both files.

**Cost.** With one caller of both kinds, a person whose only records are structural is not in the denominators of small variants, as without a declaration.

**Test.** `test_declared_types_are_divided_between_the_files_of_two_callers` in `test_file_kinds.py`.

**Open.** If the two callers have no person in common, the people of the small files are reference for the declared structural types, which can be "absent" for them:
`test_declared_types_of_two_callers_with_separate_people` in `tests/known_bugs`. Registering each caller's files as a dataset avoids it.
