# The page named wrong rows, and showed one list above another's answer

The tester of the page opened a list's link in a new tab, where errors named other samples' rows. After Back, the box kept the later
list above the earlier answer.

**Causes.** Row numbers and the "not carried" marks exist only in the tab that read the file, and without them an entry's index was
shown as its row. The pasted text was independent of the answer.

**Fixes.** Without those notes the table says "Entry", and that the marks are unknown. Storing the marks with the query would send
genotypes. The box is emptied when another query is shown.

**Cost.** Back discards pasted text.

**Test.** `test_page_attributes_no_rows_and_no_pasted_text_to_another_list`. Without the fixes it failed at the box, before it reached the row.
