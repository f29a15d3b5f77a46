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

**Test.** `calls_of_one_query_share_only_equal_lists_and_keep_none`. No test measures the memory.
