# Recent showed another query's "Absent"

**Found by** the tester of the clients.

**Cause.** The page joined any count with the next record list of the same label, even hours apart or for another list of equal length, and
took the heading from the count.

**Fix.** It joins only regions and genes within 5 s, with the worse state. A registration can still fall between the two, so a present record
list also replaces an absent count as the heading. A search that waited for a busy service can have two entries.

**Cost.** A search whose two queries are over 5 s apart has two entries.

**Tests.** `test_recent_keeps_other_lists_apart` and `test_absent_count_is_not_shown_above_records`.
