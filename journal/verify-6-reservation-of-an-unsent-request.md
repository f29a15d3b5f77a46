# A request that was never sent kept its reservation

Found by CI: `concurrent_checks_share_the_new_cap` failed once. On a loaded machine it failed in 38 of 100 runs.

## Symptom

Three equal requests moved a site to a URL with a cap of 1. Two succeeded, and the third got 429 after 10 s. The moved site also had
no permit until a reservation expired, after `max_read_duration_s` plus 30 s.

## Cause

The first move revokes the grant under which the second request's check runs, so the worker refuses that check's next request before it
writes a byte. The check guessed from the kind of failure whether the site might still be working, and took everything but a refused
connection for an open request. The coordinator therefore kept the reservation, which was the whole cap.

## Fix

- The check asks the permit, so a reservation stays exactly when a permit would be withheld.
- A grant or a lease can also end between the last check and the write. The socket now records whether it has accepted a byte of the
  request, and the permit is free if it has not. This applies to all reads.
- Any failure of the check is ignored once a concurrent request has moved the site to the same URL. That held for the reader's report only,
  and not for the 429 or for the 503 that follows when the move has taken the readers.

Cost: none measured. One flag is set at each socket write.

## Tests

`check_that_a_concurrent_move_ends_releases_its_reservation` forces the order, and
`refused_write_withholds_the_permit_only_after_an_earlier_byte_of_its_request` covers the write. The test that failed is unchanged.
