# A small cap had no permit for a new reader

Found by the tester of the known bugs.

## Symptom

At a cap of 8, a healthy site was incomplete for 75 s after its readers crashed, and for as long as they were cut from it.

## Cause

A successor or a candidate starts with an unassigned permit, and the unassigned tenth was rounded down to 0.

## Fix

One permit stays unassigned wherever at least three are available. The reported cases now take 2 s and 10 s.

With fewer, no candidate can be tested. A reader that the site has not answered for 30 s is then replaced untested, and its successor gets the
permit when that is no longer withheld. The 30 s keep the caches through a short outage of the site, which looks the same.

## What remains

A crash of all readers at a cap of 1 or 2 still costs one quarantine. At 1 no fix exists: a dead reader and a cut one with a read in flight look
the same. At 2 a spare permit would leave one reader with one permit. That halves the throughput, and one stalled read or one 502 would stop the
site, which is more common than the loss of two readers. `cap_of_two_has_a_permit_for_the_successor_of_crashed_readers` is the expected failure.

No division of two permits survives two crashes within one quarantine: with a spare, the successor's crash takes the second. Cut readers are the
same case, because the site may still be working on the requests that they have lost.

## Cost

Caps of 3 to 9 use one permit fewer, and that share of `max_bytes_per_second`. The simulation's test of saturation counts that permit as it
counted the tenth.

## Tests

`small_cap_has_a_permit_for_the_successor_of_crashed_readers`, `readers_that_are_cut_from_a_site_are_replaced_at_any_cap` and
`test_crash_of_readers_at_small_cap`.

## A reserve at an earlier URL

The tester of this fix found that cut readers were never replaced at a cap of 3, after a crash and a change of the URL. The rule for untested
replacement ignored the reserve in the former URL's pool, and waited for a candidate for which no permit was left. Both now follow from one count
(`cut_readers_are_replaced_while_the_pool_of_an_earlier_url_holds_a_reserve`).
