# A second reading of version 0.2

The change since `8b0b9a7` was read again after its tests and its fault check had passed. The reading led to fixes of eleven faults that neither
had found. Most need two features at once: a partial answer with `dataset_limit`, `combine: all` with a sites-only file or with lifting,
a gVCF with a deletion that starts before the region, or unknown contig names with a chrM record. The history check draws none of these pairs.

| Decision | Chosen | Rejected |
| --- | --- | --- |
| `--rebuild` with unreadable withdrawals | Require `--samples`. | Continue with nobody withdrawn, which silently counted those people again. |
| `combine: all` with uncounted evidence | Decide for each dataset. | Decide from each variant's totals, where another dataset's carriers hid the uncounted evidence. |

## Faults that the reading predicted

Each was reproduced by a test before its fix.

| Fault | Fix | Rejected |
| --- | --- | --- |
| A rewrite erased the frames that only its first pass could not read. | The rewrite fails, and is retried. | Keep such frames, which would still erase their shared chunks. Fail on any unreadable range, which would block an erasure for good. |
| A backup that ended after its catalog restored without an error or a gap. | The catalog already stated whether an audit log follows. The command restores what it can, records the gap and fails. | Refuse the file, although its catalog is what a recovery needs. Verify it first, which a pipe does not allow. |
| A lost index made a used idempotency key look new. | A query's frame holds its key (17 bytes). Each coordinator reads a lost index's keys from the segments, and refuses them with 410. | Refuse every key until the index expires: all clients send one, so that is an outage of 72 hours. Rebuild the index: frames do not show which of two endings the ledger accepted. |
| A sheet that was replaced between two requests was spliced, and lost a withdrawal that both versions had. | A sheet, manifest or BED file is read until two reads agree. That costs one more read, and also detects damage in transit. | Pin the ETag, which a site of summaries need not have. |
| With `combine: all`, an unconsulted lifted dataset counted in `max_carrier_frequency`. | One planner selects the datasets of both plans. | |
| An ALT `DEL` without brackets ignored END. | It is symbolic if INFO has a type or a span. | Always, which would make the short indels of an array structural. |
| AC=0 hid the calls of a caller that does not genotype. | It is ignored if the record has GT and AN=0. | Ignore it whenever GT is missing, although AC=0 with AN=200 is a count. |
| A line without GT survived the withdrawal of all people of its file. | It belongs to each of them. | Drop it with the first withdrawal, which can give a wrong absent. |

## Pairs of features

`feature_pairs` draws 22 features independently, and compares the result, its entries, rows, groups, datasets and sites with a naive model.
A seed is five datasets and up to 150 queries. It found four more faults, three of them a wrong absent:

| First seed | Fault |
| --- | --- |
| 0 | A dataset and its site were absent for a list, although some entries did not lift to it. |
| 13 | A region was absent for a person whose gVCF has no call there, if they also had a plain file. Each of its variants was inconclusive. |
| 13 | A site was absent beside a related variant in a dataset that does not cover the target. |
| 32 | A dataset's `variant_count` had a row twice if two entries matched it. |

After the first fix, ten seeds passed and had every pair, which I took for enough. The first 100 seeds then had 20 differences:
the other three faults, two of the first kind under "Open", and errors of the model. After their fixes, 80 new seeds had 3 differences, all of the first kind under "Open".

The stricter verdicts of the benchmark's checker, `random_datasets` and `public_files` found no fault. A new test of a safety guard found that
`summarize` counted a file twice if a manifest had it as both `a` and `./a`. Each of 45 removals of a guard makes a test fail.

## The store's remaining checks

| Check | Result |
| --- | --- |
| History check of 3af777a (release build without LTO) on 8 virtual machines, 300 s at 60 queries/s. Power loss 11 times at all coordinators at once, 8 times at one, and 5 times at a worker. | No violation in 18,919 queries: 16,144 complete, 2,341 partial, 296 cancelled and 138 not acknowledged. The scan of the seven nodes found nothing. |
| The quota against the lengths of the files of one coordinator, with rows and indexes | Equal to the byte, also after all queries are released and rewritten. The file system's rounding to blocks is not counted. |
| A backup of 0.1 | It has neither queries nor audit records. After its restore, the old IDs give 410 and the audit pages name the gap. |
| The 20 tests of the CLI and the Python client of 0.1 | 17 pass. Two expect `no_coverage` and `incomplete`, which are now `inconclusive`. One expects that JSON, which the old CLI writes, has the columns of TSV, which the service writes. The changelog has the upgrade steps. |

## Open

- A filter that leaves out one of a record's symbolic ALTs of one type can leave that ALT's copies in `allele_count`, `allele_frequency` and
  `homozygous_count`. A call stores the number of its sibling copies and not their ALTs, and any other selected row of the person passed for the
  sibling (seeds 87, 93, 136, 139 and 173). Now only a row at the same position with siblings of its own does, which fixes four of the five.
  Seed 139 still fails. The calls A/B and C/B on two records are stored like A/B and A/C, so an exact answer needs the ALTs in the summary format.
- Above eight file profiles of one person on a contig, an off-target call can count as on target. Another of their files then covers the
  variant, so they belong in the denominator anyway. A refusal would reject a control sample that is on every panel.
- An idempotency key looks new if its index is lost at every coordinator, and its query's frame is lost or removed too.
- A restore that is killed during its audit log records no gap until it is repeated.

## Not measured

Against `8b0b9a7`, `peak` at `289a5ab` has the same p99 (193 against 194 ms), but takes 7% more reads, 11% more worker CPU and 18% more coordinator CPU, and the median count scan takes 5.9 s
instead of 4.3 s. The causes are unknown. Two candidates are the member sets that `get_unix_time_ms` and `get_settings` build for each
query, and the tracks that a row task without a hit computes twice. The second is fixed; at `dfb8ebd` the workers take 4% more and the coordinators 21%.

The benchmark driver's failover timeout is 300 ms, and was 700 ms in `8b0b9a7`. Figures for coordinator faults are not comparable across that change.
