# Clients sent patients' columns

The tester of the clients recorded requests with a proxy. The command line sent whole rows with names and birth dates, which
the audit log kept, and Python uploaded every column of most tables. The tester of the page saw it upload the genotypes of any
VCF file with an irregular header.

**Cause.** Only Rust could parse a list. Python and the page each removed some columns by their own rules, and uploaded the file
as it was when those did not apply. The command line sent an invalid row as its text.

**Options.**

- Better removal in the clients, with the parser on the server. To keep a position or a gene and drop a record number or a name,
  a client must already know the layout, which is most of the parser. Rules that differ also caused two wrong answers.
- The Rust parser as WebAssembly. It is one implementation, but adds a build target, a committed binary and a native runtime to a
  pure Python package. Not tried.
- A parser in each client. Chosen. The patterns and messages exist once, in `rules.json`, and the control flow three times, in
  modules of the same names.

**Fix.** An entry is built only from cells that match a variant's grammar as a whole. An invalid row is sent as `row 7 (cause)`. A
refused file sends nothing. A word before a change without a transcript is sent as its gene, because nothing distinguishes it from one.

**Cost.** Three parsers to keep equal. An error no longer quotes the cell. The page's bundle grew from 108 to 131 kB. Python parsed
100,000 rows of five columns in 3 to 4 s on a loaded machine. Python and the page hold a whole table in memory.

**Test.** `tests/lists/test_lists.py` runs `tests/lists/cases.toml` through all three clients behind a recording proxy. It
failed on 0.2, partly only because `read_variants` had no `assembly`.
Of 40,000 random mutations of those files, the three parsers disagreed on 3. One cause remains: only Rust refuses a BED number with
two spaces between its groups.

## Found by the tester of this fix

Rows that were pasted into the page's search box were sent as one target, with names and genotypes. Several lines now move to the list's
box, and one line with several cells is parsed as a list. A short text without delimiters, such as a name before a gene, is still sent as typed.

Python named the first row in the error of each repeated entry, because it kept one row for each text. It now keeps all.

**Tests.** `test_page_parses_rows_that_are_pasted_as_a_target` and `test_python_names_each_row_of_a_repeated_invalid_entry`.
