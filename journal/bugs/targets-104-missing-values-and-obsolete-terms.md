# A carrier with an obsolete term, or with `NA` in the sheet, was "absent"

Found by an independent tester of 0.4. HPO's release of 2025-01-16 has 94 obsolete terms without `replaced_by`. A carrier with one was "absent" under every current term.
A carrier with `NA` in an undeclared column, or `NULL` as an ICD code, was "absent" for every value, and `icd=N` selected the latter.

## Cause

An obsolete stanza became a root term of its own, which hid the `alt_id` of the term that had absorbed it. Only `NA` and `.` were missing values, and not in categories.

## Fix

An obsolete term resolves by `replaced_by`, or else by `alt_id`. Otherwise its relation to every other term is undetermined, also after generalization; the person's other terms still
give hits. A query for it is refused with its `consider` terms, because it would miss the people with the current term.

Sheets use the manifests' list of missing values. For an undeclared column there were two options:

| Option | Result |
| --- | --- |
| Such a text is an empty cell | `treatment=none` and `region=NA` lose their hits, and `group_by` its labels. |
| It matches a condition that names it, and leaves any other undecided | Chosen. No hit is lost, and a declaration that lists the text makes it an ordinary value. |

Beside a queried `+`, a `-` is the opposite result. Requiring a digit in a prefix code was rejected, because Read codes and the first level of ATC have none.

## Tests

`obsolete_term_is_its_merged_term_or_can_be_any`, `text_for_a_missing_value_excludes_nobody` and `test_carrier_with_a_missing_value_or_an_obsolete_term_is_not_absent`.
