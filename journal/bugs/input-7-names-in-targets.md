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

## The audit log

Cause: a list was stored as it was sent. A single target that does not resolve is refused before anything is stored.

Fix: in the stored request, an entry or another notation whose gene is not in the annotation becomes `unknown gene #CHECKSUM`, with its
transcript. The checksum has 16 bits: enough to notice another list under one idempotency key, and too few to identify a name. Hiding the text
only in audit pages was rejected, because disks and backups would keep it.

A tester found that a takeover changed another entry's verdict: the placeholder lost a known gene, and kept the transcript of an entry that did
not parse. `parse_stated_names` now gives the names for both planning and the placeholder.

Cost: after a takeover, `input` shows the placeholder, and the error of such an entry is always `unknown_gene`. A reused key goes unnoticed for 1 in 65,536 changes of such an entry.

Open: the word is still sent, and is in its owner's result until that expires or is released. It is also stored while any coordinator is of
version 0.2. `test_name_in_the_gene_column` is expected to fail.

Tests: `tests/lists/test_unknown_genes.py`.

## Other notations and fields

Finder: the tester of that fix. `Smith p.Thr3Ala` in `variants` stayed in the audit log. So did a name alone, as a contig, or beside any other
notation, and one after `ALSO=` in `variant` or `target`, which a steward also sees.

Cause: only the words before a `c.` or `n.` change were looked up, and only in a list.

Fix: so are the words before a `p.` or `r.` change, and any word of letters that is no sequence of bases and no part of a notation. A single variant
is redacted like a list's entry. The budget counts a request's original size.
Redacting every invalid entry was rejected: after a takeover, a mistyped position would lose its text and its cause.

Cost: more invalid entries show the placeholder after a takeover. A date, a number, and a word with a digit outside a gene's position are still stored.

Tests: `test_audit_log_has_no_name_in_any_notation`, `test_audit_log_has_no_name_beside_a_single_variant` and `test_entries_without_names_are_stored_unchanged`.

## A classification taken for a name

Finder: the tester of that fix, as its regression. An invalid entry or another notation that ended in `variant of uncertain significance` or
`unknown significance` was redacted, so a takeover replaced the entry's error with `unknown_gene`. No verdict changed.

Cause: `NOTATION_WORDS` lacked five words that the HGVS parser accepts as remarks.

Fix: it has them.

Cost: those five words are stored wherever they occur outside a gene's position.

Test: `test_entries_without_names_are_stored_unchanged`.
