# A group with a withheld carrier showed 0 carriers

**Found by** an independent tester of the fixes of [privacy-103](privacy-103-group-of-one-covered-person.md). The only called case was homozygous, and a control was a carrier. `group_by` answered "present", with 0 carriers
and the frequency 0 among the cases. Only "Uncounted hit in d" hinted at it.

**Cause.** A withheld person counts as missing, and only the dataset, not the group, recorded that.

| Option | Result |
| --- | --- |
| Mask each group of an answer with `withheld_calls` | One withheld row of a gene would take the zeros of every group. |
| Mask the groups with a missing call | A region's groups have no such count, and most variants of a real cohort have a missing call. |
| The evaluator names the groups with a withheld person | Chosen. It shows no more than one query with `people` for each group. |

**Fix.** Such a group has `has_withheld_calls`, and `null` for each count of carriers that would be 0, and for the frequencies without a carrier. A variant's own `homozygous_count` and the like are `null` in place of 0 too.
A row of `records` has no such mark, so its counts are lower bounds if the answer has `uncounted_datasets`.

**Cost.** A group's `carrier_count` and `allele_count` can be `null`, which a client of 0.4 cannot parse.

**Tests.** `test_group_with_a_withheld_call_has_no_zero_beside_a_hit`. The random test of `test_withheld_calls.py` checks that exactly the groups with a changed count have the mark.
