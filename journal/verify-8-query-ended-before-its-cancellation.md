# A page test's query ended before its cancellation

**Found by** a parallel run of the Python tests on a loaded machine. `test_cancel_survives_a_refresh_and_stops_both_queries` saw "Present" in place of "Failed", and then passed 24 times.

**Probable cause**, from the code. The page sets no `timeout_s`, so its query ends after 10 s, or as soon as the paused site counts as silent. An earlier test pauses the same site.

**Fix.** Both tests add `timeout_s` to the page's requests. Their assertions are unchanged.

**Cost.** None in the product. The two tests no longer run with the page's default timeout.
