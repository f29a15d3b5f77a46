# The transcript of an invalid line was lost

Finder: the tester of lists.

After the invalid `NM_000003.1(ABC1):c.8C>T maternal`, `ABC1 c.7A>T` was "absent" on the main transcript.

Cause: a transcript before a change was removed from the line, and its gene was not recorded.

Fix: the line's gene is recorded, as that of a table's row is.

Cost: lines with only that gene are invalid until the line is corrected, even if it names the main transcript. If it names no gene, that holds for every gene.

Test: `transcript_of_an_invalid_line_of_the_same_gene` in `tests/lists/cases.toml`.
