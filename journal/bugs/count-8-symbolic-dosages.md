# Dosages of several symbolic ALTs were wrong

**Found by** the testers of known limits and of public reports, and by seed 139 of `feature_pairs`.

## Under a filter, above a ploidy of 3 or above 256 ALTs

**Cause.** A call held two bits for the copies of its record's other ALTs, and not which ALTs they were. The evaluator guessed whether a filter had left them out.

**Fix.** A call can have a set of facts beside its bits. One is a hash of all ALTs of the type that the sample carries on that record. A query adds up
the selected rows by that hash, and takes the highest sum. A record's number would not do, because the columns of one person can differ on it.

**Cost.** `Call` has 16 bytes instead of 8, and is no longer `Copy`. Summaries need the feature `line-facts`. Older ones keep the estimate
until they are written again.

## From FORMAT/CN

**Cause.** Each ALT was called from CN by itself, so one gain became a copy of `<CN2>`, `<CN3>` and `<CN4>`.

**Fix.** CN is a call of the one ALT that explains it, chosen among all of the record's ALTs, whichever a query reads. If several remain, each is
present without a count. Giving it to the first would make the span of a longer one "absent".

**Tests.** `test_copies_of_symbolic_alleles_add_up_within_a_record`, `test_copy_number_is_a_call_of_at_most_one_allele`, and seed 139.
