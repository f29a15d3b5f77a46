# Text after a protein change was dropped

The tester of the clients got "absent" for `GENE1 c.68_69del (p.Glu23fs); c.200_201del`, and for a CSV file with the columns
`Gene,cDNA,Protein,Transcript`. Other clinical CSV files got an error in every row.

**Cause.** `parse_hgvs` discarded everything from `p.` on. It also checked neither the names nor the operation of a `c.` change, so
with tabs as the delimiter a whole CSV line counted as a variant, and that layout won the tie.

**Fix.** One protein change, a zygosity and a classification can follow a change, and other text is refused. A cell counts as a
variant only if all of it matches the grammar.

**Wrong guess.** The first rule for the delimiter counted every row with a variant. One report line with a semicolon then made the
semicolon win for a whole file. Rows with surplus cells no longer count.

**Cost.** Harmless free text after a protein change is now an error.

**Tests.** `invalid_variants_have_the_expected_code`, and the clinical tables. The cases are in `tests/lists/cases.toml`, which `shared_cases_give_the_expected_entries` and `tests/lists/test_lists.py` run. All three failed without the fix.

## Found by the tester of this fix

`uncertain significance` after a change was an error, because the only such classification was `VUS`. It is now accepted. The test is the
case `uncertain_significance`, which failed without the change.
