# Two lengths in a column were read as one number

Finder: the tester of lists and sheets.

`290,450` under the title `SVLEN` gave `<DEL>,<DUP>` a length of 290,450, and a deletion beside a related call was "absent". Also,
SVLEN -300 beside an inclusive `Size` of 301 made the row invalid.

Cause: only INFO had the rule for commas, and every length column had the same precedence.

Fix: a column titled `SVLEN` follows the rule of INFO, and precedes other lengths. Under another title, a comma beside several
ALTs is no length.

Cost: `1,500` under `SVLEN` is invalid without another end. `End` beside a different `Stop` stays invalid, because either can be
the variant's.

Test: `lengths_of_several_alleles_in_a_column` in `tests/lists/cases.toml`.
