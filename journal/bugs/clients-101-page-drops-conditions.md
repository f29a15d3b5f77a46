# The page dropped "Two alleles or more" and showed "Present"

**Found** by an independent tester of 0.4. A gene with loss of function and two alleles was a green "Present" where the count was absent. "Existence only", Recent, Watch and a watch's link lost the condition too.

**Cause.** The service takes `min_dosage` and `combine` only in a count, and the page removed them from every other request. It then took a present record list beside an absent count for a later catalog, and showed the list's verdict.

**Fix.** A search with either condition is always a count. With `min_dosage` the page submits no record list, and links to the variants of all carriers. A variant or a list with that condition is refused in the form's words. `buildQuestionLink` has every option of a watch.

A tester of 0.5 found that a BED file still lost "Carriers of all", which is now refused. "Existence only" lost the groups in the same way, and is now a count with them. A list was sent without a bound that is no number, such as `40-60`, because only fields with a pattern were validated.

A labelled table without the condition was rejected: its download and its row in Recent would each need the label too, and either would still say "present".

**Test.** `tests/page/test_page_conditions.py`.
