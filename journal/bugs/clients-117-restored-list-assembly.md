# After Back, the page answered a GRCh37 file on GRCh38

**Found** by an independent tester of 0.4. With another assembly chosen, "Search" gave "absent" under the file's name.

**Cause.** An entry omits the stated assembly if it is the query's, and the page restored only the entries.

**Fix.** A restored list stays on its assembly. Pasted text is parsed again, and a file must be chosen again.

Appending the assembly to every entry would also do, but it would enlarge each list and change its echo.

**Test.** `test_restored_file_is_not_answered_on_another_assembly`.
