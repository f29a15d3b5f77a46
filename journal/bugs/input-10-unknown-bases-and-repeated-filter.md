# Unknown inserted bases, and a repeated `--filter` field

The tester of earlier reports got "absent" for `insNNNNNN` where a person has an insertion of six bases. The tester of open leads got
"absent" for `--filter variant_types=SNV --filter variant_types=INDEL`.

**Causes.** Only a whole ALT of `N` was refused, and any other `N` was compared as a letter. The conditions were collected into a map,
so the last one won.

**Fixes.** A normalized ALT with more ambiguous bases than its REF is refused. Matching `N` as a pattern would miss an insertion that
left-alignment has moved. Repeated lists are united, and other repeated fields must be equal.

**Cost.** A record whose own insertion has an `N` can be queried only by its region.

**Tests.** `unknown_inserted_bases` in `tests/lists/cases.toml` and `test_repeated_filter_field_is_united_or_refused`. Both gave
"absent" without the fixes.
