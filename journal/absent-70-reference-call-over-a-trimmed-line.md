# An uncalled variant of a split joint file was "absent"

**Found by** the tester of the fixes for uncalled lines, as a regression of count-39. `bcftools view -s A --trim-alt-alleles` leaves `200 ACGT . 0/0` beside `202 G . ./.`,
or `300 A . 0/0` beside `300 ACGT . ./.`. The SNV at 202 and the deletion at 300 were "absent" with the person called, and inconclusive in the untrimmed file.

**Cause.** Any called line without an ALT overrode any uncalled one, although the uncalled line can be the variant's own.

**Fix.** A fully called line has a row only if its REF is one base, and not because of an equal uncalled line. `merge_people` keeps a missing call on the line of one base for an SNV,
and on a longer line for another variant. Rows and queries of one position follow the same rule.

**Options.** Comparing the line's span with the variant's would miss insertions, and the deletions of a line with several ALTs. Undoing count-39 would restore its wrong frequencies for SNVs.

**Cost.** A trimmed line does not show which variant it had. A person is missing for an indel or MNV if an overlapping trimmed line is uncalled, even if the variant's own line was called, as before count-39.

**Open.** Two lines with equal POS and REF share a row, and two longer lines are not told apart. The call still overrides the missing one there if the called line is stored for another reason:
another sample is uncalled on it, or on a third line. Expected failure: `test_equal_trimmed_lines_with_different_uncalled_people`.

**Test.** `test_missing_call_on_the_trimmed_line_of_a_variant` in `test_overlapping_lines.py`.
