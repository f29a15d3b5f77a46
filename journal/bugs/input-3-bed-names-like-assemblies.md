# A BED name counted as a stated assembly

The tester of the list fixes found this regression. A BED file with the name `hs1` (a VISTA enhancer), `b36` or
`hg19:chr17:900-1000` (the locus before lifting) was refused on GRCh38. Version 0.2 answers it.

Cause: every field after the third was searched for an assembly, without regard to its column or its position.

Fix, in the Rust, Python and TypeScript parsers: `b`, `hs` or `mm` with a number is a feature's name if another line's name
is no assembly. A locus counts only if it starts within 100 bases of the line's region, as in variant tables.
Ignoring the name column altogether would answer a file with `b37` in every line on GRCh38, so that was rejected.

Cost: a second pass over the lines, which ends at the first ordinary name. A file whose only name is `hs1` stays refused,
and so does a lifted region that still contains the start in its name. Both are ambiguous.

Tests: `bed_names_like_assemblies` and `bed_name_with_locus_before_lifting` in tests/lists/cases.toml failed with the earlier
binary. Three cases after them show the statements that still count.
