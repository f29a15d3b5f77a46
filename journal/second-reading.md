# A second reading of version 0.2

The change since `8b0b9a7` was read again after its tests and its fault check had passed. The reading led to fixes of eleven faults that neither
had found. Most need two features at once: a partial answer with `dataset_limit`, `combine: all` with a sites-only file or with lifting,
a gVCF with a deletion that starts before the region, or unknown contig names with a chrM record. The history check draws none of these pairs.

| Decision | Chosen | Rejected |
| --- | --- | --- |
| `--rebuild` with unreadable withdrawals | Require `--samples`. | Continue with nobody withdrawn, which silently counted those people again. |
| `combine: all` with uncounted evidence | Decide for each dataset. | Decide from each variant's totals, where another dataset's carriers hid the uncounted evidence. |

## Open

All of these come from reading the code, and none was reproduced.

- `shrink_copy` ignores the ranges that its first pass could not read. If the second pass reads them, it erases intact frames.
- A backup that is cut exactly after its catalog restores without its audit log, and without a recorded gap.
- A permanently lost index makes a used idempotency key look new.
- A manifest, sheet or BED file that takes several reads is pinned only by its size, so a replacement of equal size can be spliced.
- With `combine: all`, a partly lifted dataset is unconsulted but still affects `max_carrier_frequency`.
- Slow credentials of one site delay a worker's whole status report.

## Not measured

Against `8b0b9a7`, `peak` takes 7% more reads, 11% more worker CPU and 18% more coordinator CPU, and the median count scan takes 5.9 s
instead of 4.3 s. The causes are unknown. Two candidates are the member sets that `get_unix_time_ms` and `get_settings` build for each
query, and the tracks that a row task without a hit computes twice.

The benchmark driver's failover timeout is 300 ms, and was 700 ms in `8b0b9a7`. Figures for coordinator faults are not comparable across that change.
