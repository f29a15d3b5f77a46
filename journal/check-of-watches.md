# The check of watches and waiting queries

**The rule.** Whenever a user's complete query shows more than before, with today's withdrawals applied to both, their watch has an event or an error within 60 s plus its evaluation time. No event lacks such a change.

The runs used debug builds on 32 cores at a load of 100 to 260. All had watches-115 to watches-117; the first five rows preceded the error `withheld_calls`, and the first six the count of a summary's withdrawals.

| Check | Result |
| --- | --- |
| The testers' 24 scripts for watches-101 to watches-109 | All hold, each by its expected event, answer or silence, and none by an error. `watch_of_y_region_never_starts` also accepts a refusal, and got its event. |
| The 8 scripts for watches-112 to watches-116, in 11 forms | All hold. The one with `people` beside a withdrawal gets `unseen_withdrawal`, and no event. |
| The rule cases as watches (`cases::rule_cases_pass_from::watches`) | Passes. |
| The history check with watches, and the benchmark's model of events | Pass. |
| 150 random watches that the real 0.4 stored, with 66 events and a waiting query | All events were kept, and the upgrade gave no event and no new error. The query was complete and right. Twelve later registrations gave 313 rises, each with an event, and no event without one. |
| A tester's history: 40 watches, 12,172 queries, 180 s of registrations and faults of nodes and sites | 882 rises, all with an event or an error in time. None of 1,059 events was false. |
| A tester's comparison with uncached queries under changes of the catalog, 2 seeds | 119 rises, each with an event, and no false one among 136. It has genes, protein changes, structural variants and `sex_column`. |
| `test_events_equal_the_rises_of_complete_queries`, 10 times | Passes. Its watch with `max_carrier_frequency` is the only one that waits for a site that is down. |

## After watches-120 to watches-122

A debug build with those fixes and the error of an overdue watch, at a load of about 120.

| Check | Result |
| --- | --- |
| The 24 scripts, on a release build of `6698950e` | All hold. |
| Two histories of 130 s with 125 watches and 1,168 waiting queries, under faults of nodes and sites | No rule was violated: 727 rises had an event or an error in time, and 1,022 events followed a change. 14 watches ended with `unseen_withdrawal`, which that checker allows, and none with another error. |
| The comparison with uncached queries, one seed | 101 rises, each with an event, and no false one among 102. |
| 150 random watches that the real 0.4 stored, with 55 events and a waiting query | All events were kept, with no new event or error at the upgrade. The 220 later rises each had an event, and none of 227 events was false. |
| The rule cases as watches | Pass. |

## `unseen_withdrawal` is common in a random history

That history's rule "a watch stays active without an error" failed for 27 of 40 watches. Without faults, 13 and 27 of 40 had the error. Each dataset changes about every 12 s there, and an owner's evaluation took 15 s on the starved machine.
In the cases that were read, a withdrawal followed new data before the watch had counted it, so the error was true. With weekly releases, it is left to watches with `people`, overwritten files, and withdrawals that only a summary has.

A withdrawal alone gave no error in eight summarized datasets. In a panel of plain files with one person each, it gave one to the watches with `people`: its registration differs from the active dataset in more than the sheet.

## The leads of the testers of 0.4

These were answered by reading, unless a test is named.

| Lead | Today |
| --- | --- |
| An event's `catalog_version` is newer than its count. | The history above compared 1,036 events with the model. |
| An evaluation beside a paused site clears an error, and the site is never due again. | Only a site's answer advances its inputs (watches-110). |
| A watch keeps counting a dataset whose group its owner has lost. | The groups are among the inputs. |
| Other sites' new people make a variant rare. | Such a watch reads all sites. |
| A deleted watch's evaluation goes on. | A background query ends with its last watch. |
| Thousands of gene watches restart from the first, and 16 slow owners take every slot. | The longest waiting watch is first, and see watches-117. |
| A waiting query keeps a part from stale data after a pause or a 403. | Fixed later (watches-120). |

## Where the rule does not hold

- A withdrawal alone gives `carriers` if it makes a variant rare or a value visible, and can give `possible_hit` after a new summary or a change of the leader (watches-116).
