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

Fix: beside a queried rsID, every cell that is wholly a variant is compared, except under a title of other names. Of a change under an unknown
title, only the transcript and the change are sent. The coordinator uses the annotation's version of the transcript. It tries a change
without one on every transcript at the rsID's position, so the word before it, which can be a name, stays on the user's machine.

Cost: such a row is refused if a column such as `Mother` holds just another variant, or if its change is numbered on a transcript that
the row omits and the annotation lacks.

Tests: `test_change_that_contradicts_the_identifier_is_refused`, and `change_under_an_unknown_title` with the next two cases.
