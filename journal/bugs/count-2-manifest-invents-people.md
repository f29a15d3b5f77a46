# A manifest invented and merged people

Found by the tester of answers (the comment) and the tester who followed those leads (`NA`).

## A comment

With `person` as the first column, `# P1` before a replaced file registered the person `# P1`, who survived the withdrawal of `P1`. The
parser did that on purpose, for a person named `#1`. Taking every such line as a comment would silently drop that person's file, and
give a wrong "absent". So `#` with a space is a comment, and `#` without one is refused as ambiguous.

## `NA`

R writes an empty cell as `NA`, which made all such patients one person. The report suggested a refusal, but the file is as R really saves
it. The usual spellings of a missing value are now empty cells in every column, including `#N/A` at the start of a line.

Cost: a person cannot be named `NA`, and a name with `#` cannot be in the first column.

## Test

`comments_and_missing_values_of_a_manifest_are_no_people`, through registration and `summarize`.

## Found by the tester of this fix

Ignoring the letter case made the names `Nan` and `Na` empty, and exact spellings then merged the patients with `none`, as a second
tester found. Only those two names are now exempt. `#REF!` and a comment after a name are refused, and
`?`, `unknown` and `#NV` are empty.
