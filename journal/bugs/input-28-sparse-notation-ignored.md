# A row was answered for its rsID although its change was another variant

Finder: the tester of lists and sheets.

If the column of rsIDs or of changes was the fullest, a row's more direct cell was ignored. `rs2` beside a carried `c.101A>C` was
"absent", and an rsID with one known allele was answered for that allele.

Cause: other notations were appended only to coordinates, and a change got only the rsID.

Fix: every other notation is appended, and the coordinator compares them. Querying the row's most direct cell instead was
rejected: a transcript version that the annotation lacks would turn an answered row into an error.

Cost: longer entries. A row whose change is on another transcript than its gene's main one, and names none, is refused. A notation
that does not resolve is still not compared.

A typed `<DEL> ALSO=rs77 END=9000` lost its end, because the text after `ALSO=` did not parse. It is now refused.

Tests: `change_in_a_sparse_column` and `coordinates_in_a_sparse_column` in `tests/lists/cases.toml`, and
`test_end_after_another_notation_is_refused`.

## Changes that are not compared

The tester of the clients found that the rsID was answered alone beside a change under `HGVS cDNA`. That title is now known.

It was also answered alone beside a change under an unknown title, on a transcript without a version, or without a transcript and a gene.

Cause: cells under unknown titles were not sent, because they can be private, and the other two changes did not resolve.

Fix: the coordinator uses the annotation's version of the transcript. It tries a change without one on every transcript at the rsID's position, so
the word before it, which can be a name, stays on the user's machine. It does the same with a change that has another REF or an unknown gene,
which a tester found to be ignored still.

Cost: such a row is refused if its change is numbered on a transcript that the row omits and the annotation lacks.

Failed attempt: comparing the cells under every title. A tester found that it sent a specimen number such as `22-104563-T-N`, which the audit
log kept, and refused correct rows for a cell under `Common name`, `Proxy` or `Mother`. It was undone.

Open: a change under an unknown title is not compared. `test_change_under_an_unknown_title` is expected to fail.

Tests: `test_change_that_contradicts_the_identifier_is_refused`, `private_cells_that_resemble_variants` and `unversioned_transcript_beside_coordinates`.

A later tester generated `GENE c.` changes on other transcripts than the main one. Of 480 correct rows, 59 are refused, as before. Of 480 contradicting rows,
90 are answered for their rsID, where 271 were.

## A position that the main transcript lacks

Cause: a `GENE c.` change past the main transcript's coding sequence, or at another transcript's exon edge, did not map, and was ignored.

Fix: if the rsID lies within that transcript, the change is compared on every transcript there, as a change without a gene is.
A correct change also fails to map in a promoter (`TERT c.-124C>T`) or on a gapped transcript, and another transcript could give its number another position.
Those are therefore still not compared, nor is a change whose gene has no main transcript.

Cost: a correct row is refused if the annotation lacks its transcript, and its position maps only on a third one.

Test: `test_change_on_another_transcript_is_compared`.
