# The page broke a restored list, filtered too little text, and misnamed a cancellation

**Found** by an independent tester of 0.4. After Back, the box held the parser's entries, which it does not read again. "Filter rows" missed genes and consequences.

**Cause.** The form was restored from the query, the filter had its own list of fields, and the note on matching ignored the state.

**Fix.** The tab keeps up to 1 MiB of pasted text, and otherwise fills the box only with entries that can be edited. The filter reads what the row shows. A cancelled search says "Cancelled".

**Test.** `tests/page/test_page_conditions.py`.
