# Whether a malformed record was refused depended on its position

**Found by** the fuzz target `variant_file`, and shown by the tester of known limits.

**Cause.** A whole read looks at the samples of each piece's records until it has seen a call. Only there did it notice a missing column.

**Fix.** A whole read counts the columns of every VCF line, and locates the FORMAT fields of every BCF record. Ignoring the error instead
would have accepted, as sites-only, a file whose every line lacks a column. The fuzz target varies `measures_spans` by itself again.

**Cost.** A file with one such line is refused at its next whole read, where it used to fail only the queries of that line.
Registration inflates all FORMAT fields of a BCF file.

**Test.** `test_wrong_column_count_is_refused_at_any_position`.
