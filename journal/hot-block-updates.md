# Hot blocks on 300 sites: updates and cold starts

## Problem

At full size and 400 queries/s, hot blocks answered only 2,280 of about 4,150 hot variants and `records` at one coordinator, and 37% of the queries of the first 10 s were busy. The profile and the code gave five causes.

| Cause | Change |
| --- | --- |
| A block has 9 MB, ten genes with their regions have 60 to 80 blocks, and a coordinator had 455 MiB. | A local cluster gives the coordinators a twelfth of `--cache-mib`, in place of a twenty-fourth. |
| A registration made each block with that dataset split all its parts and merge them again. | `MergedBlock::replace_parts` |
| After any registration, even of a dataset that is silent there, a block without a query within 5 s was dropped. | A silent part has no counts to remove, so it sets no timer. Other outdated blocks are updated within a second. |
| Each catalog change looked up 3,000 datasets by name for each block, under the lock that every query takes. | They are found by address. |
| Variants, three quarters of the hot queries, counted a sixteenth of a region. A query of rows waited 1 s for a load, which takes about that long, and then repeated its tasks. | A variant counts up to half of a region, by the number of datasets that its probe visits. Rows wait for 4 s, or a quarter of their timeout. |

## Updates

The floor is the replaced dataset's rows. But a row that only it lists needs the baselines of all datasets, and its own baseline is in the totals of every row that it covers.

| Option | Verdict |
| --- | --- |
| A second block for the replaced parts, merged by each query | Not built. New rows still need all baselines, and every lookup would have two paths. |
| Keep the block if the new part equals the old one | Not built. The benchmark registers unchanged data, so it would always apply there, and hardly ever after a real update or withdrawal. |
| **Copy the kept entries, and sum again only the rows that an added or a removed part lists or covers** | Chosen. A new block is an update of an empty one, so there is one path. The index of baselines already tells where a part covers nobody. |

CPU ms for 50 kb of 600 datasets, by the method of [row-batches.md](row-batches.md), in three alternated pairs:

| | A new block | An exome is replaced | A genome is replaced | Memory, MB |
| --- | --- | --- | --- | --- |
| Before | 62; 60; 59 | 72; 77; 69 | The same | 12.9 |
| Now | 54; 52; 48 | 14; 14; 13 | 49, in one run on a busier machine | 13.6 |
| `full`, before | 4.2; 6.8; 7.0 | | 5.3; 8.4; 9.0 | 1.26 |
| `full`, now | 5.3; 3.7; 4.7 | | 4.1; 2.8; 3.6 | 1.60 |

An update for an exome or a panel is five times cheaper, and **still costs far more than its own rows**: the entries are copied, the checkpoints are summed again, the tracks before each changed row are decoded, and the
compressed chunks are encoded again on their next use. A new block is only a seventh cheaper, and a block of `full` is 27% larger, because its lanes are wider.

## Cold starts

Each coordinator still loads its own blocks. The second and third can find the pages in the workers' caches. Sending a merged block to the others would save about two thirds of the loads' CPU, but its parts are
valid only for one coordinator's catalog entries, and each purge would have to reach copies in flight. It was not built.

Loads pass no admission, and their tasks count at saturated sites, so other queries wait for them there. They have no priority at the workers.

Who waits for a running load:

| Query | Wait |
| --- | --- |
| Rows, and all but the last kind while a site is saturated | 4 s. Their own tasks would repeat those of the load, or queue behind them. |
| A long region, and a variant while threads are busy | 1 s |
| A region's count, if any dataset has targets | None, and it loads no neighbors. Somebody of a panel is nearly always no carrier, so the block cannot answer it. |

The changes of the score and of the waits were reasoned from the run above, and **none was measured alone**: on a shared machine, a cold start shows the other tenants. At first, only queries with tasks for half of their datasets waited.
But a hot variant that does not wait needs the read window, where it can be refused, so that condition was removed.

At full size and 400 queries/s, `1debbe57` had the updates and the score, the former condition, and many other changes. A coordinator had 480 MB of blocks after 7 s and 550 MB after 10 s. It refused 364 of the first 4,039
queries, all for a site's queue, against 1,509 before.

## What remains

A hot `records` query takes about 10 ms at the coordinator on the busy machine, against a budget of 15. No function has more than 6%: it plans, counts, stores and renders each of 600 datasets.

## Tests

`block_with_replaced_parts_equals_a_new_one` in `fedvar-formats`, and `tests/engine/hot_blocks.rs` in `fedvar-query`.
