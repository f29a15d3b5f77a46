# The check of a move freed its reservation too early

**Found by** the tester of the fix of verify-6.

**Symptom.** A site with a cap of 1 that works for 80 ms after its last byte had two reads, in 2 to 8 of 30 pairs of concurrent moves.

**Cause.** A permit waits 100 ms before it is used on a new connection. Only the check's own pool knew that, and it ended with the report.

**Fix.** A check under a reservation waits those 100 ms before it reports.

**Cost.** 100 ms for each move.

**Test.** `test_check_of_a_move_keeps_its_reservation_for_100_ms_after_the_last_response`.
