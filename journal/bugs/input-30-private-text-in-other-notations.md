# Private text was sent as another notation

Finder: the tester of lists and sheets.

`RS20194411` under `RS number`, and `Smith2 g.1509_1510del` under `Variant`, reached the audit log after `ALSO=`.

Cause: any cell that parsed was appended, and any word with a digit parses as a contig.

Fix: coordinates are appended only on a chromosome or an accession, and an rsID not if it starts with `RS`.

Cost: rsIDs in upper case are not compared. A person's number that is written as an rsID, under a title of rsIDs, cannot be told
from one.

Test: `private_text_that_resembles_a_notation` in `tests/lists/cases.toml`.

## A word before a change

The tester of the clients found that `Smithson c.101A>C` beside an rsID was sent whole, because the word was taken for the gene. The row's
`Gene` now replaces a different word. Without that cell, only a word in upper case is sent, which can still be a name (input-7). Sending no
word was rejected: `BRCA1 c.68_69del` would not be compared, so a wrong rsID would be "absent". Test: `word_before_a_compared_change`.
