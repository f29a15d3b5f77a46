# A dataset registered right after indexing was unreadable at Apache

Found by the tester of storage.

Apache sends `W/"x"` during the second after a file's change, and `"x"` afterwards. `tabix && fedvar dataset add` pinned the first, and
every later read reported a changed file, because ETags were compared as text.

A pinned weak ETag now also matches its strong form. The size and `Last-Modified` are still compared, as for every weak ETag. It costs nothing,
and repairs datasets that are already registered.

Test: `test_etag_that_becomes_strong_is_no_change`.
