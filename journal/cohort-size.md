# No query isolates a person by their values

**Problem.** One list with `people` on three columns returned one person's genotypes at 24,990 variants, against a dataset with `max_detail: count`.
An empty cell also failed every condition silently, so a carrier without a recorded status gave "absent" among the affected.

## Decision

A worker turns a sheet into classes of at least `min_cohort_size` people when it loads it, and drops the hidden values. Conditions and groups are
evaluated on classes, so every answer is about a union of classes, and so is every difference of two. Trusted users get another table under another
cache key. Conditions have three values, and the carriers among the undecided people make a miss inconclusive.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where to protect | In the table. | Refusing a selection of under 5 people: "all" minus "all but one" defeats it, and the refusal discloses the group. Noise: answers must be exact. |
| Direction | Bottom-up: only rare combinations change, from the last column on. At most 8 people with a common combination lose a value. | Top-down splitting keeps the first column more often, but takes people from a common combination at every node of the tree. Recoding whole columns lets one rare ancestry hide everybody's. |
| The last 1 to 4 people | They take just enough people from the class that loses the fewest values, and keep the cells that all share. | Merging with a whole class: one person with a third value would hide the sex of half a biobank. |
| Numbers | The narrowest of the widths 1, 2 and 5 times a power of ten that has enough people. | The range of 5 neighbours is tighter, but its bounds are two people's exact values, and no two datasets have the same groups. |
| Terms | The most specific ancestor that enough people share, split again by further terms. The cell also lists the terms that its people can have; see below. | Cutting the ontology at a depth: sets of several terms stay unique even at the top level. This was reasoned, not measured. |
| The undecided carriers | A second evaluation of the task, only if somebody is undecided. It reuses the cached blocks, and also finds their related variants. With `cache_ttl_s` 0, it doubles the reads. | One more group in the evaluator: its totals, witnesses and rows are over all groups, so each would need an exception. |
| Ontologies | Pinned by digest and read by each node, like an annotation. A task carries the declarations. | In the catalog: megabytes in each snapshot, and a new RPC with its own races. |
| OBO parser | `fastobo` 0.15.5 (MIT, released 2025-10, the whole OBO 1.4 grammar). It parses, and the closure over `is_a` is ours. | `hpo` and `ontolius` were not tried: they are built around HPO or OBO Graphs JSON. A parser of five tags would misread escapes and qualifiers. |
| Listings | Only declarations. | Values from sheets: they would be on the coordinators' disks, and be stale after a withdrawal. |

## Terms on real HPO

The ontology is HPO 2025-01-16 (19,484 terms; `fastobo` reads it in 1.3 to 1.6 s). Each of 75,000 simulated people has a random status and sex, and 1 to 6
terms of one random disease of HPO's annotations. 92% are generalized. The table gives the people who are selected, and those who are undecided.

| Design | Seizure (3,440 have it) | Nervous system (27,621) | Focal seizure (387) |
| --- | --- | --- | --- |
| Common ancestors only, as first built | 1,168; 67,220 | | |
| Also the ancestors that the class can have | 1,168; 17,208 | 20,820; 37,889 | 113; 14,839 |
| The same, split by the most frequent term first | 1,019; 13,014 | 27,621; 17,517 | 37; 10,842 |
| Most specific first, and frequent terms are exact possibilities (chosen) | 1,168; 13,743 | 20,820; 29,971 | 113; 1,986 |

The first design was safe and nearly useless: 90% of the people were undecided for any term, so almost every miss was inconclusive. A term is a possibility only if
at least `min_cohort_size` people of the dataset have it; otherwise its nearest such ancestor is, so a rare term looks like a sibling that nobody has. Splitting by frequent
terms keeps the organ systems and loses the terms that a diagnosis asks for. With 300 people, none of 15 with a seizure is selected, so small datasets need trusted groups.
Ages alone cost little: at 300 people, 150 of 158 over 49 are selected, and at 5,000 all.

On one core of a busy machine, 75,000 such rows take 0.4 s to resolve and 0.6 s to generalize, once for each `cache_ttl_s`; a condition takes 4 to 8 ms. Without terms, a load takes 56 ms.

## Pitfalls

- A summary keeps the number of a removed person, and the sheet can still have their row. The worker's "remaining people" included them, so they would have
  filled a class. The summary's strata now decide who is counted. Those of the contigs without records did not suffice: they lack the people of
  multi-sample files, and a test of an upgraded cluster lost a carrier.
- The error for a value that nobody has must come from the generalized table, or it is an oracle for rare values.
- An existence test of a region stops at its first carrier, so it cannot count the undecided ones. It now runs to the end if there are any.
- Two fine-grained columns cannot both survive: with exact ages before terms, everybody is unique and loses their terms. The steward chooses the order.

**Tests.** `fedvar-people` checks 400 seeded sheets of all column types; `tests/questions/test_cohort_size.py` checks the same property through a cluster.
