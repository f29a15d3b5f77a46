# A heading or a footer with an assembly was ignored

Finder: a review of the previous change to lists.

Below `# GRCh38`, the heading `hg19 below,old,panel,` left the later rows on GRCh38. The footer `Locus,GRCh37 17q21.31,see above` stated
nothing.

Cause: a row that filled most titled cells was data, and every assembly before a cytoband was ClinVar's name of a copy number variant.

Fix: a row that starts with an assembly is a heading unless its variant's cells have a digit, bases or `NA`. `hg19 below` is a statement in
any cell. ClinVar's name needs its parenthesis.

Cost: a list is refused for a row without a variant whose first cell names another assembly.

Test: `assembly_heading_that_fills_most_cells` and the next three cases in `tests/lists/cases.toml`.
