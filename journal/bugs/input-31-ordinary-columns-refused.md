# Lead SNPs, legacy names and ClinVar's copy number rows refused a list

Finder: the tester of lists and sheets.

Each row with `rsid_lead`, `rsID (proxy)` or `Mutation (legacy)` was `ambiguous_variant`. One row named `GRCh37/hg19 17q21.31`
refused a whole GRCh38 download.

Causes: the title of rsIDs allowed any suffix, a title's role ignores its parentheses, and the name of a copy number variant
needed a parenthesis.

Fix: only a version or an assembly can follow the title of rsIDs, a column whose parentheses name another variant or an old name
is not compared, and a name can also start with a pair of assemblies or `arr[...]`.

Cost: a footer that is only `GRCh37/hg19` and a cytoband states no assembly.

Tests: `other_variants_and_names_under_similar_titles` and `copy_number_rows_without_a_parenthesis` in `tests/lists/cases.toml`.

## Other suffixes

The tester of the clients found that the fixed list of suffixes left rsIDs under `dbSNP accession` or `rs_num` uncompared, so wrong
coordinates were "absent". Any suffix is allowed again, unless a word of it names another variant, also outside parentheses. Cost: an unknown
word for another variant gives `ambiguous_variant`. Test: `identifiers_under_titles_with_a_suffix`.
