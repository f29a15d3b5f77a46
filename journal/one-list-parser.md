# One list parser, with a role for each column

Three parsers of 4,900 lines chose a column by a score, and dropped the cells that they did not recognize. `Ref,Var` beside an rsID was
lost, and a specimen's ID was sent. Now a column without a role refuses the list if any cell looks like a variant.

| Choice | Rejected | Reason |
| --- | --- | --- |
| The client downloads all names, when the parser first needs one | Asking for each word | The question would send the word. The usual chromosome names and accessions are exempt, so most lists need no request. |
| A column that the user ignores can still state an assembly or a transcript | Dropping it whole | The refusal leads users to ignore `Notes`, whose "hg19" would then give a wrong "absent". |
| The crate depends only on `fedvar-syntax`, and joins documents as JSON | The API's types and the verdict function | Each change to those would outdate the committed module. The join repeats one rule: a list is absent only if each part is. |
| Plain exports with JSON | wasm-bindgen | It needs another tool. The module has 854 kB, or 408 kB with gzip, and loads on first use. Smaller regex engines were not measured. |
| A title's assembly counts for a cell at the row's position, or 1 base from an indel | Any indel within 100 bases | That refused valid lifted rows. Within 100 bases, another row with an exact match or with a distant position decides. At first an undecided list was read on the query's assembly, which could give a wrong "absent"; it is now refused until the column has a role. A smaller distance was rejected, because it only moves the guess. |

The property test found a fault that no example had: with a protein change after it, a substitution was not compared with the allele columns.
It also showed the property's limits: a contig and a position without alleles were not compared, and an allele can be that of a transcript's other strand.
Marker names on another assembly, which were tolerated, now give errors until their column is ignored.

The old cases caught two wrong guesses. Allowing `c.1=` made the footer "c.1 = A of ATG" a variant, which hid its transcript. Reading every title
without a role as a remark let `GRCh38 location` override a row on GRCh37; such a title can now only refuse.

The statements of assemblies and transcripts were kept, because each prevents a wrong "absent". So the crate is no shorter than the old Rust parser alone.

Seven sample lists were saved again in 271 ways, with other encodings, delimiters, number formats and extra rows. None was misread silently: each gave the same entries, an error for the
changed or added row, or a refusal with its cause.

## A location without alleles

Under `Gene,cDNA,Chr,Pos`, the position was dropped, although it shows that the change is numbered on another isoform. It is now sent as `ALSO=17:101`, and
selects the transcript like any other notation. The cost: a table of rsIDs with positions on an unstated other assembly, which was answered, now has an error in each row until
that column is ignored or titled with its assembly. Exempting rsIDs was rejected, because the position is the only check of a row whose cells were sorted apart.
A position without a contig is still not compared, because `Position` beside a gene is often a residue's number.
