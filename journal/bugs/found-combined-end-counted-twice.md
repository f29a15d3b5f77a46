# `combine` counted one call twice

Finder: the tester of lists.

One `<DEL>` with and without END gave `allele_count` 2 for one heterozygote.

Cause: both entries match the call, and the counts of entries are added.

Fix: the pair is refused as `ambiguous_variant`. Merging was rejected: it loses either the other ends or the related calls of the stated one.

Cost: that refusal. Two entries with different ends both match a call without an end, which [counts once](input-19-call-matched-by-several-entries.md).

Test: `test_combination_refuses_one_allele_with_and_without_an_end` in `tests/variants/test_target_details.py`.
