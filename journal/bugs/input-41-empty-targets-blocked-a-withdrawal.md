# Targets without a covered line blocked a withdrawal

**Found by** a tester; a regression of [absent-38](absent-38-depth-of-zero.md). Version 0.2 accepts the depth file of a failed sample. After an upgrade, the same file
refused each registration and each run of `summarize`, so a withdrawn person stayed counted. So did a file of only `NO_COVERAGE` lines.

**Cause.** The parser's error ended a registration before it knew of any withdrawal.

**Fix.** Such a file gives empty targets, and its error applies at the end, only if nobody is withdrawn. Empty targets pass the checks for misplaced targets.
`summarize` accepts the file if its sheet has a withdrawal.

**Options.** Keeping the active dataset's targets would have kept the loci without reads "absent".

**Cost.** If the zeros were no depths, the people cover nothing until the column is removed. The refusal of a replacement comes after its files were inspected.
A malformed targets file, such as padded BED12, still refuses a withdrawal: `test_withdrawal_beside_padded_bed12`.

**Test.** `test_targets_without_a_covered_locus_do_not_block_a_withdrawal` in `test_dataset_tables.py`.

## The file was accepted silently

**Found by** a tester. Beside a withdrawal, a targets file of 0 bytes uncovered its people without a message. The refusal of the next registration named no remedy.

**Fix.** `summarize` and `dataset add` print a warning. The latter prints the `warnings` of the dataset's document, which the coordinator derives from the catalog. Each warning and refusal states the remedy.

**Cost.** The catalog lacks the path of a file's own targets, so that warning names the first data file and counts the others. For the files' own targets in a summary, only `summarize` warns.

**Test.** The same.
