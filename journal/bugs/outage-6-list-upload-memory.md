# A list upload of 3 kB exhausted a coordinator's memory

The tester of access sent a compressed row with a REF of 1,000,000 bases and 900,000 ALT alleles.

**Cause.** REF was copied for each ALT before any limit applied, and the limit counted entries, not bytes.

**Fix.** A row with over 10,000 alleles, or whose copies of REF would exceed 4 MiB, is invalid before any is made. All entries
together have the file's size limit. By the code, a line of 64 million delimiters had the same effect through its cells, so a
row has at most 16,384. The `csv` crate collects a whole record before it can be measured, so rows are read with `csv-core` and a fixed
buffer of cell ends. BED lines are parsed one at a time.

A file of 60 million empty lines then took 290 s in a development build, so an upload has at most 4 million lines. Ten inputs of
60 MiB or 990,000 rows peaked at 527 MB, with the test's own copies, and took at most 19 s.

**Cost.** Wider tables are refused. A VCF file with its title line loses its samples first.

**Test.** `entries_and_cells_are_bounded`, which failed without the fix.
