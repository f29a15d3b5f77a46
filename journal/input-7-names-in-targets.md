# Names in a contig column and in the search box

Finder: two testers of the clients. `Jane Doe 1980-02-01 17-201-A-G` in the search box was sent whole, and so was a name in a list's contig column.

Cause: the page sent any text of up to four words, and any word was a contig.

Fix: the page parses text locally if it has a date, or a word that no target has. A contig needs a digit, or one of a few usual names.

Impossible: a single word where a gene belongs. `KIT`, `MAX`, `ADA` and `TARA` are gene symbols or aliases and also names, so no rule on the word separates
them, not even one with the annotation. Letter case does not either: reports write names in capitals, and mouse genes are `Kit` and `Max`.
A client that downloaded every symbol and alias first could withhold the other words. That is not built: it needs a new endpoint, and
an unknown gene would lose its suggestions.

Cost: a list cannot name a contig such as `ctgA`. A typed target and `variants` can.

Tests: `name_in_the_contig_column` and `test_page_sends_typed_words_only_if_they_can_be_a_target`.
