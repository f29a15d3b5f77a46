# Two regressions that `feature_pairs` found before the release

**A partial answer.** A symbolic query without an end, whose only match the filter leaves out, takes that match's end for its coverage. The new search for
a witness of half of the span then read beyond the lookup's blocks, and the task panicked. The search now ends with the lookup's interval. Such a miss is
`filtered` in any case.

**A wrong refusal.** A list with `people`, for which no dataset is consulted, was refused with `unknown_value`, because "no dataset has the value" holds
for none. It again has the error `no_coverage` in each entry.

**Test.** `feature_pairs`, seeds 141, 341 and 370, and seeds 140 and 211.
