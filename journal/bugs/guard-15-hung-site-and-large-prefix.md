# A hung site could not be moved, and a large prefix could not be registered

Found by the tester of the open leads and by the tester of storage.

**The move** got 409 after no request at the new URL. Its check needed a permit of the old URL, and hung reads held them all. The coordinator
already reserves one request at the new URL, so a check at another server now runs under that reservation alone. Its bytes still count
for the site. A first attempt compared the URLs before the reservation, and exceeded the cap after a concurrent move.
A worker of 0.2 takes a permit as before. Test: `site_moves_while_its_only_permit_waits_for_the_old_server`.

**The prefix** with 600,000 other objects was listed again and again, because its paths exceeded one message, and that counted as the worker's failure.
The worker now returns only variant files and their siblings. If those exceed 63 MiB, it refuses with the remedy. Streaming would only admit
datasets of hundreds of thousands of files, which need a summary anyway. Test: `test_prefix_with_many_objects_is_registered_or_refused_with_its_cause`.

**Cost.** A field of protocol 3, `CheckSite::is_reserved`. A prefix whose variant files have over 63 MiB of paths is refused.
