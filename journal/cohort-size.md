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
| Terms | The most specific ancestor that enough people share, split again by further terms. The cell says whether its people have terms outside it. | Cutting the ontology at a depth: sets of several terms stay unique even at the top level. This was reasoned, not measured. |
| The undecided carriers | A second evaluation of the task, only if somebody is undecided. It reuses the cached blocks, and also finds their related variants. With `cache_ttl_s` 0, it doubles the reads. | One more group in the evaluator: its totals, witnesses and rows are over all groups, so each would need an exception. |
| Ontologies | Pinned by digest and read by each node, like an annotation. A task carries the declarations. | In the catalog: megabytes in each snapshot, and a new RPC with its own races. |
| OBO parser | `fastobo` 0.15.5 (MIT, released 2025-10, the whole OBO 1.4 grammar). It parses, and the closure over `is_a` is ours. | `hpo` and `ontolius` were not tried: they are built around HPO or OBO Graphs JSON. A parser of five tags would misread escapes and qualifiers. |
| Listings | Only declarations. | Values from sheets: they would be on the coordinators' disks, and be stale after a withdrawal. |

## Pitfalls

- A summary keeps the number of a removed person, and the sheet can still have their row. The worker's "remaining people" included them, so they would have
  filled a class. The summary's strata now decide who is counted. Those of the contigs without records did not suffice: they lack the people of
  multi-sample files, and a test of an upgraded cluster lost a carrier.
- The error for a value that nobody has must come from the generalized table, or it is an oracle for rare values.
- An existence test of a region stops at its first carrier, so it cannot count the undecided ones. It now runs to the end if there are any.
- Two fine-grained columns cannot both survive: with exact ages before terms, everybody is unique and loses their terms. The steward chooses the order.

**Tests.** `fedvar-people` checks 400 seeded sheets of all column types; `tests/questions/test_cohort_size.py` checks the same property through a cluster.
