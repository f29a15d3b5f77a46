# One invalid row refused a list

Finder: the tester of lists.

A ClinVar export with a row `GRCh37/hg19 17q21.31(...)x1` was refused, as was a list titled GRCh38 with `old hg19 panel` in an invalid row.

Cause: the cells left of an invalid row's variant were read as a footer.

Fix: a cytoband name states nothing about other rows. The free text of a row that fills most titled cells applies only to rows without another statement. Ignoring that text was rejected, because a footer of a narrow table also fills most cells.

Cost: if nothing else states an assembly, such free text still gives the other rows an error.

Test: `copy_number_row_of_clinvar` and the next case in `tests/lists/cases.toml`.
