# limits-110: many annotations took a worker past its sizing

**Found by** an independent tester of 0.4 as a lead, and reproduced with `fedvar bench --scenario consortium --rate 50 --scan-count 0 --annotator-count 20 --cache-mib 4096`
on `consortium --scale 0.125`, with 4 workers on 32 cores. The sizing rule gives each worker 2,150 MiB there.

**Cause.** A coordinator sends a dataset's next task when its previous one ends, so most calls have few tasks. Each call decoded its own copy of up to 2,048 variants, of about 200 bytes each.

**Fix.** The pending tasks of one query share equal lists.

| Build, one run each | Annotations | Largest worker |
| --- | --- | --- |
| Before | 1 | 1,858 MiB |
| Before | 20 | 3,469 MiB |
| Shared lists | 20 | 2,550 MiB |
| + at most 500,000 lookups running at a worker | 20 | 2,688 MiB. Not adopted. |

Refusing calls by their size was not built, because each retry would send and decode the list again.

**What remains.** The worker is still 400 to 540 MiB above that rule. The rest was not isolated, and the sizing page now names annotations among the work that can add 1 GiB.
More users should add little, because a coordinator runs at most eight full batches at a time. In those runs a coordinator had 2.3 GiB with one annotation, and 2.8 to 3.0 GiB with 20.

**A failed second attempt.** The guess was that mimalloc keeps the rest, because it returns freed memory only after 4 s. Each row is one run at 20 queries/s on a machine with a load of 70 to 180.

| Build | Largest worker |
| --- | --- |
| `843ab3d1` | 3,335 MiB |
| With `MIMALLOC_PURGE_DELAY=0` | 1,984 MiB |
| With `MIMALLOC_PURGE_DELAY=25` | 3,668 MiB |
| `2e078573`, which sets that delay to 0 and collects while the worker is above 90% of the rule | 3,734 MiB. Reverted. |

The second row was taken for proof, and the change was committed before it was measured. Either that run was merely slower, or memory that was used with a delay is not returned by a later change of the option.
The next step is a heap profile on an idle machine. On a starved one the excess is 1.1 to 1.5 GiB, which is above even the larger rule.

**Test.** `calls_of_one_query_share_only_equal_lists_and_keep_none`. No test measures the memory.
