# An uncalled variant of a split joint file was "absent"

**Found by** the tester of the fixes for uncalled lines, as a regression of count-39. `bcftools view -s A --trim-alt-alleles` leaves `200 ACGT . 0/0` beside `202 G . ./.`,
or `300 A . 0/0` beside `300 ACGT . ./.`. The SNV at 202 and the deletion at 300 were "absent" with the person called, and inconclusive in the untrimmed file.

**Cause.** Any called line without an ALT overrode any uncalled one, although the uncalled line can be the variant's own.

**Fix.** A fully called line has a row only if its REF is one base, and not because of an equal uncalled line. `merge_people` keeps a missing call on the line of one base for an SNV,
and on a longer line for another variant. Rows and queries of one position follow the same rule.

**Options.** Comparing the line's span with the variant's would miss insertions, and the deletions of a line with several ALTs. Undoing count-39 would restore its wrong frequencies for SNVs.

**Cost.** A trimmed line does not show which variant it had. A person is missing for an indel or MNV if an overlapping trimmed line is uncalled, even if the variant's own line was called. That is new if another sample is uncalled on the variant's own line.

**Open.** Two lines with equal POS and REF share a row, and two longer lines are not told apart. The call still overrides the missing one there if the called line is stored for another reason:
another sample is uncalled on it, or on a third line. Expected failure: `test_equal_trimmed_lines_with_different_uncalled_people`.

**Test.** `test_missing_call_on_the_trimmed_line_of_a_variant` in `test_overlapping_lines.py`.
`test_row_counts_the_lines_without_alternate_allele_of_another_dataset` had asserted the bug for one person, who is now expected to be missing.

## What the two fixes trade

**Found by** the tester of this fix. Trimming `200 A AT 0/0` and `200 ACG TCG,A ./.` gives exactly the input of count-39, so `200:A:T` is "absent", as in 0.2. Before count-39's fix it was inconclusive. No rule can answer both rightly.
The fixes stay, because the registered file states a reference call at that base. Expected failure: `test_trimmed_snv_on_a_longer_line`.

On 822 lookups in densely overlapping synthetic lines, compared with the untrimmed genotypes:

| | Before both fixes | After |
| --- | --- | --- |
| Wrong "absent" | 24 | 18 |
| Of those, in single-sample files | 0 | 7 |
| Wrong "absent" for one position; with a type filter | 2; 4 | 3; 12 |
| Too few missing people; too many | 62; 214 | 41; 178 |
