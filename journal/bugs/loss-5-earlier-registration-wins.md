# A slow registration undid a later request

Found by the tester of client histories and the tester of storage.

## Symptom and cause

A steward started a slow registration, and then deleted the dataset or registered a corrected one. The first request still became
active. Within its `wait` a validation is not in the catalog, so nothing cancelled it, and its commit compared only the settings.

## Options

| Option | Result |
| --- | --- |
| Compare the dataset's version with that at the start. | Misses a PUT followed by a DELETE. It also refuses the correction if the mistaken request happens to end first. |
| Commit every registration before it validates. | A refused request would cancel a running one, against "4xx: nothing changed". |
| Store a tombstone for each deletion. | A new catalog change, which a cluster cannot use during a rolling upgrade. |
| Store each request's arrival, and keep recent deletions in memory. | Chosen. |

A request commits only if every change of its entry since its arrival came from a request that provably arrived earlier. Two arrivals are
ordered by a counter at one coordinator, and otherwise by the catalog version and then the ledger time. Each node notes the last 1,024
deletions as it applies them. If a snapshot or more deletions leave a hole since the arrival, the request gets 409.

The same mistake was in `PUT` of an assembly, which downloads a reference, and of a site, which checks a move. They now give 409 if the
entry was deleted, or changed to something else.

Cost: of two concurrent, different `PUT`s of one entry, one can get 409 where both used to succeed.

## Tests

`earlier_request_does_not_undo_a_later_one`; `later_registration_replaces_an_earlier_one_that_ends_meanwhile` guards the other direction.

The tester of this fix found that two equal, concurrent registrations gave one 409. One that equals the active dataset now commits
(`equal_registrations_both_succeed`). Two first registrations of an ID still conflict, because each draws its own key for hashed names.
