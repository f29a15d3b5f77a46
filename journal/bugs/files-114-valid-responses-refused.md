# Valid responses were refused, and uploads timed out on a slow link

Found by an independent tester of 0.4, from RFC 9110, RFC 9112 and the issue trackers of object stores.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `Content-Encoding` `aws-chunked`, empty or `GZIP` | It was compared as one string. | It is a list without case. The check of the length still catches an encoding in transit. |
| A folded header, or over 100 headers | httparse's default, and a fixed array | Folds become spaces, and only the head's size is bounded. |
| `Content-Range: Bytes` | Case | Compared without case. |
| `summarize` failed after 183 s at 8 Mbit/s | `object_store` allows a request 30 s in all, and five parts of 16 MiB share the link. | Uploads have their own client, with 30 minutes. |

A longer timeout for all requests would have let one hung read stall a run. `object_store` has no timeout for a lack of upload progress, so a store that
hangs during an upload now costs 30 minutes.

**Tests.** `tests/sites/test_response_heads.py` and `tests/datasets/test_slow_uploads.py`.
