# The status called a site slow at a median of 37 ms, and healthy at 8 s

**Found** in the status of `consortium`, after its start and after a run, for the site that stalls 5% of its reads for 8 s.

**Causes.** There were three.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `slow` after a run | A site is slow by the median of a reader's last 32 responses. When a load ends, the stalled requests of its last 8 s end after all others, and are the whole window until the next query. | At most eight stragglers count after the last start of a request. |
| `slow` after the start | Of a stalled first read and its hedge, the upper median is the stall. | The lower median. |
| A median that contradicts the state | The status showed another window, of 256 interactive reads, and the highest of all workers, former readers included. | It shows the median that decides, from the current readers. |

It was more than a label: a small query omits a slow site once its reads would wait for permits.

| Option | Outcome |
| --- | --- |
| Order the window by the start of the requests | Rejected. At a high rate every slow response is older than the window, so a site that is slow for most of its reads would never be slow. |
| Ignore the requests that a hedge has replaced | Rejected, for the same bias. |
| Expire the samples | Rejected. A site that is slow and rarely read would be healthy for each new query. |

**Cost.** A site becomes slow after 17 slow responses of 32, instead of 16. `latency_p50_ms` includes bulk reads.

**Tests.** `slowness.rs` in `fedvar-storage`.
