# The status and `site check` were wrong

Found by the tester of storage (the rejected summary) and the tester who followed those leads.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A site whose every read failed its checksum was healthy. | Only the storage layer reported health, and it does not decode. | A task that fails on a file's content records that for its dataset. |
| A mistyped `summary_path` left a site failing. | A registration's reads counted as reads of registered files. | No read of a registration records a missing or changed file. |
| `site check` passed with a refused certificate. | It reused a connection of the former certificate. | Its first request opens a connection. |

A content error ends with the dataset's next task that reads the site, with its replacement, or after 10 minutes. Probes cannot decode, and without
that limit a reader that gets no further task would report a repaired site for ever. `site check` still decodes nothing.

Cost: one handshake for each reader and check.

## Tests

In `test_site_controls.py`: `test_corrupt_site_is_failing_until_its_data_is_valid`, `test_rejected_summary_path_leaves_the_site_healthy` and
`test_site_check_opens_a_connection`.
