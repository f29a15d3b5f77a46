# A list with long entries exceeded the request body

Finder: the tester of lists and sheets.

250,000 rows with an rsID, HGVSc, HGVSg and SPDI got 413 from the command line and Python.

Cause: a list was split only by its number of entries, and other notations had made these longer.

Fix: a part also ends at 8 MiB. With 16 MiB, the tester of the clients still got 413 for long alleles, whose normalized text was longer.
The page, and a query with `combine`, still need one request of at most 32 MiB. A higher limit would not help: a stored query has at most 56 MiB,
and holds each entry in its request and again in its result. A combination cannot be split, because it counts distinct people.

The page does not split a list, by entries either. That would be a feature: its link, progress, cancellation and downloads each take one query, the
coordinator exports only one, and parts must be repeated with `skipped_sites` and joined. The refusal gives no wrong answer, so it stays.

Tests: `part_ends_at_the_limit_of_entries_or_of_bytes`, `part_fits_the_limit_after_normalization` and
`test_list_with_long_entries_is_split_by_size`.
