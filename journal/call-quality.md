# Call quality is judged when a file is decoded

**Problem.** A count could not tell a carrier with three reads from one with thirty, and summaries hold no FORMAT fields.

**Decision.** The decoder judges each call by gnomAD's rule, and blocks are built for one `CallFilter`. A summary has one more section of Calls pages,
`high_quality_calls`. `tests/counts/test_call_quality.py` compares files and summaries with `bcftools +setGT`.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where does a low call become missing? | In the block builder, so the evaluator has no second path | Two views in each page: every default query would read the tracks of low reference calls. Storing GQ and DP: thresholds are fixed, and each call would be its own class. |
| Which pages have the second view? | Only Calls pages | Keys, Counts pages and totals too: more resident memory for an option of few queries. Such queries therefore always read. |
| Where are the counts of low and unknown carriers? | In every row, behind one flag | In the optional section: hot blocks answer `count`, which always has them. |
| How is `faf95` computed? | A Cornish-Fisher estimate with Newton steps | `statrs`, for one function |
| How does `sex_column` reach the counts? | Strata are divided by sex on X and Y, from Calls pages | Sex in the summary: a corrected sheet would need a new summary. |

Only the chosen options were built.

## Limits

- A region whose only carriers fail is absent, as with `pass_only`. A protein target follows the rules of a variant ([absent-72](bugs/absent-71-to-73.md)).
- With `min_dosage`, `allele_count` is that of the people who reach it.
- Pseudoautosomal regions are known only for GRCh37 and GRCh38. A male's `0/1` outside them is one allele.
