# A stale or foreign summary gave "absent"

**Found by** the tester of known limits, in three forms.

| Form | Cause | Fix | Cost |
| --- | --- | --- | --- |
| An update missed a file that kept its size and time. | The fingerprint had only those. | It includes the ctime. The inode was left out, because network file systems can change it. | A copy, `chmod` or `chown` makes the next update read the file. |
| A dataset summary was overwritten at the same size. | A version check read one byte, and any page read counted as one. | A check compares the trailer, whose checksum covers all pages. Only a check confirms cached pages and keys. | One more request in a `cache_ttl_s` where no resident keys are confirmed anyway. |
| A file was accepted with the summary of a release that differed in one call. | A file that was older than its summary was only sampled. | It is hashed whole. Above 256 MiB, its name and the time that `summarize` saw suffice, as for a registered version. | Registration reads a copied file once. `trust_index` keeps the sampling only above 256 MiB. |

Summaries of 0.2 have no such time, so their files above 256 MiB are still sampled.

**Tests.** `test_summary_sources.py`, and `summary_with_discrepancy_is_compared_or_rejected_by_file_size`.
