# watches-115: one possible hit hid another, and a hit hid withheld calls

**Found by** an independent tester of 0.5 (the first row), and by reading the same function.

| Change of a dataset, without an event | Cause |
| --- | --- |
| It has a filtered call, and gains its first carrier with an unknown value. | `possible_count` was the larger of a count and a flag, so both gave 1. |
| A new carrier's call is withheld, beside a counted carrier. | Reasons were read only without a hit. The query names the dataset in `uncounted_datasets`. |
| The same, and the counted carrier's call is withheld with it. | Any fall of the count silenced the dataset. |
| It has a carrier, and gains one of a related variant, which a `count` lists. | Those were counted only without a hit. |

**Fix.** A `Finding` has the count of possible carriers and the set of reasons apart. A possible hit is a rise of carriers and possible carriers together, or a new reason.
A new reason beside a loss is none, because a hit hides most reasons. `withheld_calls` is the exception, because it causes that loss itself.

Adding the flag to the count was the smaller change, and is wrong: in a region, a carrier with unknown values replaces the reason `filtered`, so the sum stays 1.

Another tester then showed a second withheld carrier in a region, which changes no query. New content of such a dataset without a rise now gives the error `withheld_calls` for a week.

| Option | Outcome |
| --- | --- |
| Count the rows with a withheld call | Not built. A row can be in several blocks and tasks, and a second carrier of one variant would still be silent. |
| A `possible_hit` for each release | Rejected. Most would be false, and each reaches the webhook. |

**Cost.** A watch with a hit now also reports the carriers of related variants. A second filtered call gives neither an event nor an error, as the query does not change.

**Tests.** The first four in `tests/watches/test_possible_hits.py`, and `further_reason_or_person_is_a_possible_hit`.
