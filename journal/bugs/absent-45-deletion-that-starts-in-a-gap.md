# A deletion that starts in a missing shard was "absent"

**Found by** the tester of structural variants. It was a regression of count-25: the query's END reached the next shard.

**Cause.** One covered base of the span was enough. That suits targets, but a record is in the shard of its POS.

**Fix.** The stated end does not extend the span if POS is in a gap of one of the dataset's files that cover structural variants, and nothing matches.

The tester of this fix found the same "absent" for a deletion with spelled bases, because the fix applied only to a symbolic ALT.
Under the same conditions, a spelled structural variant is now covered only by its POS.

**Cost.** Such a query is not covered by a dataset whose targets start after POS, if POS is also in a gap. A row of another dataset is still covered by any base of its span.

**Test.** `test_deletion_that_starts_in_a_missing_shard_is_inconclusive` in `test_structural_calls.py`.
