# The cap after a replaced connection or a lower read duration

Found by the tester of storage (the connection) and the tester who followed those leads (the duration).

## A replaced connection

A site may count a request for 100 ms after its last byte. A permit waited for that only if its connection was already closed when
the response ended. If the server closed it 5 ms later, or `ca_file` changed, the next request left at once on a new connection:
up to 10 reads at a cap of 6.

A permit now carries the time at which its connection's last request has settled. It waits for that before it opens another
connection, and it is withheld until then if it is dropped without a request. The second path was not in the report; a request that
finds its connection closed takes it. Cost: up to 100 ms for the first read on a replaced connection.

## A lower `max_read_duration_s`

The worker withheld a permit for the value at the time of the failure, and the planner kept an earlier value only while a grant was
draining. Requests that were sent under 60 s were so released after 1 s.

Each request now keeps the value under which it was sent. Workers report the largest value of their active and withheld requests,
and the planner lowers a pool's value only when every holder has applied the current catalog and reports a lower one. A timer in the
planner was rejected: a response can trickle for any length of time before it fails. A worker of 0.2 reports nothing, so the higher
value stays while it holds permits.

## Tests

`request_on_a_replaced_connection_waits_for_the_end_of_the_previous_one`, `request_keeps_the_max_read_duration_under_which_it_was_sent`
and `quarantine_covers_the_requests_under_an_earlier_max_read_duration`.
