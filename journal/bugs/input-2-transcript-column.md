# A transcript column or a second variant was ignored

The tester of the clients got "absent" on the MANE transcript for tables that stated another one, and for only the first of two
columns titled `Variant`.

**Cause.** The layout took the first column with `NM_` or `ENST`, and only beside a bare change. No title meant "transcript", and
no code looked at the unused columns. Python emptied a transcript column whose title it did not know.

**Fix.** Each row's transcript comes from its variant's cell and titled columns, then from its other cells, then from the list's
notes. A conflict is the row's error. The gene is sent with the transcript, so the query checks that they agree. Every other cell
is checked for a second variant. The alleles beside an rsID were dropped too, and are now sent as `rs12:C:T`.

**Options.** Answering both of `Variant 1` and `Variant 2` needs a transcript and a gene for each; the documented refusal stays.
Refusing every table with two notations would refuse most laboratory exports, so titled ones are taken for one variant, unchecked.

**Wrong guesses.** The first version took `Other names` for a second variant, and refused an rsID beside untitled coordinates.

**Cost.** A gene symbol that the annotation lacks is now an error beside a valid transcript. A pasted line with two notations is an error.

**Tests.** From `gene_beside_transcript` to `ditto_marks`. The cases are in `tests/lists/cases.toml`, which `shared_cases_give_the_expected_entries` and `tests/lists/test_lists.py` run. They failed on 0.2.

## Found by the tester of this fix

| Showed | Cause | Fix |
| --- | --- | --- |
| `c.68_69del` below `NM_000002.2:c.100_101del`, or beside a merged cell, was "absent" on MANE. | Only a cell with a transcript alone made one required, and only for a bare change. | After the last row, a row without one is invalid if a table row of its gene has one. |
| `# NM_000002.2; c.1 is the A of the ATG` was ignored. | Lines with a change were no notes. | Comments and rows above the table always are. |
| A `MANE Select` column replaced `cDNA (NM_000002.2)`. | Cells came before all titles. | The change's own title comes first. |
| `Second chr` and `Second pos` were dropped. | No role matched them. | The row is an error, unless its allele is structural. |
| Errors for an effect allele that is REF, `*2`, `G/A`, a citation under `Reference`, `Published as`, an untitled rsID column and a comment with two genes' transcripts. 0.2 answered them. | Each was taken for a contradiction. | Only bases count as alleles, and `rs1:REF` selects the only variant. The columns are other names. Each gene takes its own transcript. |

**Wrong guess.** `gene_beside_transcript` expected MANE for the row with an empty transcript cell. It now expects an error.

**Options.** The lines of a list with one column stay independent, as on 0.2, because such lists mix spellings from several reports.

**Tests.** From `transcript_in_another_variant_of_the_gene` to `second_coordinate_set`. All but `pasted_identifier_after_a_variant` failed without the change.

## Found by the tester of the second fix

| Showed | Cause | Fix |
| --- | --- | --- |
| `# excluded: GENE1 c.68_69del (NM_000002.2)` moved every other row to that transcript, and a carried variant was "absent". | The second fix took transcripts from every comment. | If a note has a transcript and a variant, rows without their own transcript are invalid. `c.1 is` and `p.Met1 is` are no variants. |
| `GENE1 c.68_69del` below `NM_000002.2:c.100_101del` was still "absent" on MANE. | The row with the transcript named no gene. | In a table, such a row makes every row that has only a gene invalid. |

**Options.** Ignoring the comment would answer on MANE when it does describe the list. The clients have no annotation to find a transcript's gene.

**Cost.** Rows of unrelated genes get the error too, also in lists that 0.2 answered.

**Tests.** From `transcript_in_a_comment_about_a_change` to `ensembl_transcript_without_a_gene`. All failed with the earlier Python parser.
