# Text that lists dropped

Finder: the tester of the clients. Each fault gave "absent" for another question than the file's.

The common cause: a reader took the cells that it understood, and ignored the rest. Each fix reverses one such default, in all three parsers.

| Showed | Rule now |
| --- | --- |
| An end such as `2e+05`, or under `Stop position` or `Size_kb` (input-21), was dropped. `SVLEN=100,50000` gave both ALTs the first length. | The first readable end counts. Without one, the row is invalid if any cell can state it, by its title, its form or its size. |
| `Pos (Mb)`, `Position (cDNA)` and `End (kb)` were genomic bases. | Each word in a title's parentheses must be a known one. |
| The transcript of an invalid row, or of a footer with a `c.` position, was forgotten, and other rows went to MANE. | It invalidates the rows that have only its gene, or every gene if it has none. `c.1 =` is no variant. |
| The assembly of a footer with three cells, a `c.` position or an rsID was ignored. | It is the row's own only after coordinates, after a variant with which the variant's cell starts, or in a titled cell to the right. |
| A row within 100 bases of its GRCh37 position was refused (input-21). | An SNV allows one base, and an exact position replaces near ones. |
| MAF's `Tumor_Seq_Allele2` was ignored beside an rsID. | Both tumor alleles are read, without the one that is REF. |
| Only Rust matched the long s and the Kelvin sign as `s` and `k`. | Rust replaces both when it reads the file. |

Wrong guesses: reading the MAF allele as an ALT column would refuse every MAF file with an HGVS column, for its `Start_Position`.
Taking the whole text of each invalid row as a note would refuse a table for one row that failed to lift over.
Two cases had expected a loss: `second_coordinate_set` dropped the second breakpoint, and `position_equal_on_both_assemblies` named two
assemblies for a row whose position is exactly that of one.

Cost: a symbolic allele without an end is invalid beside a large number under an unknown title. An indel within 100 bases of the only
position under an assembly's title still counts as on that assembly, because two notations of one indel differ that much.

Tests: `tests/lists/cases.toml`, from `unreadable_ends` to `letters_that_fold_to_ascii`, and from `assembly_footer_of_several_cells` to
`genomic_position_beside_that_on_a_transcript`.
