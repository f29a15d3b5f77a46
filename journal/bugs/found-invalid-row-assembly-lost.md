# The assembly cell of an invalid row was lost

Finder: the tester of lists.

With `Build` filled only in an invalid first row, the other GRCh37 rows were "absent" on GRCh38.

Cause: only valid rows passed their assembly on.

Fix: the assembly cell of an invalid row, and a cell such as `hg19 coordinates`, apply to rows that state none.

Cost: none known.

Test: `merged_assembly_cell_of_an_invalid_row` and the next case in `tests/lists/cases.toml`.
