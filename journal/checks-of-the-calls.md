# Does one question get the same answer on every path?

| Must show | Result |
| --- | --- |
| The testers' scripts of 0.4 | Holds: 27 of 27, before the fixes calls-130 to calls-132. Several scripts of calls-107, 111, 113, 116 and 117 pass with "inconclusive", which they allow, and one by naming the dataset as uncounted. |
| The leads of those reports | Tried, [below](#leads). |
| Seeded tests without a model | Holds. All 19 cases of `test_invariants.py` and `test_cached_answers.py` fail on 0.4 and pass now. |
| `feature_pairs` draws `calls`, `min_dosage` and consequences | Holds. |
| 300 new seeds pass | **Not shown.** 20 have passed since the last fix, [below](#new-seeds). |
| At most 1% of ordinary misses are inconclusive | Holds, [below](#inconclusive-misses). |

`test_changing_caches.py` compares cached summaries with a second, uncached cluster that reads the files, while datasets change. It has RegionCounts pages, masked pages under withdrawals with `people` and `group_by`,
probes, hot blocks that are updated in place, and caches of 1 MiB, which evict.

## New seeds

| Seeds | Finished | Failed | Cause |
| --- | --- | --- | --- |
| From 20000 | 20 | 0 | |
| From 21000 | 60 | 5 | The service: [calls-130](bugs/calls-130-witness-off-target.md) and [calls-131](bugs/calls-131-reason-of-unknown-carriers.md), two each. The model: 21032. |
| From 23000 | 50 | 2 | The service: [calls-132](bugs/calls-132-filtered-without-counts.md). |
| From 24000, after those fixes | 20 | 0 | |

In 21032, a dataset had an absent entry of `all` and a hidden record of the other. The service does not list it as absent, because that dataset makes the whole answer `filtered`. The model and the manual now have that rule.

One seed in about 20 failed, so further seeds will probably find more. A seed takes 40 to 100 s of CPU, mostly in the model, and the shared machine gave the run about three cores. To go on:

```sh
FEDVAR_SEEDS="$(seq 26000 26299)" cargo test -p fedvar --test cluster feature_pairs::answers_equal
```

## Inconclusive misses

`benchmarks/inconclusive_share.py` on `hospitals` at scale 0.25, with 459 people at 10 sites:

| Misses | 0.4 | 0.5 | 0.5 without the `XM_` transcripts |
| --- | --- | --- | --- |
| 4,934 SNVs, 4,997 indels and 601 regions of 10 bases | 0 | 0 | 0 |
| 41 genes under `lof`, with either value of `calls` | 2 | 40 | 2 |

The rise comes only from the second transcript of each synthetic gene, which has the tag `cds_start_NF`. That comes from its internal stops, and [a realistic one](synthetic-transcripts.md#is-the-rise-a-fault-of-the-service) costs 1 miss in 43.

## Leads

| Lead | Result |
| --- | --- |
| gCNV's haploid calls | A bug: [calls-126](bugs/calls-126-haploid-copy-number.md). |
| An indel across the end of PAR1 on Y | A bug: [calls-129](bugs/calls-129-indel-across-the-boundary-of-y.md). |
| K9 for regions, and missing calls on a structural line | Right on files and on a dataset's summary. |
| Shared scans with other options | They compare all options. This was only read. |
| A withdrawal in only the sheet, in a gVCF's gap; a file split by type in a pseudoautosomal region | Files and summaries agreed in one small example of each. The reports have no script. |
| A symbolic query without an end covers other people under `people` than under `group_by` | It follows the documented rule, and is unchanged. |
| An annotation on Y that differs after a withdrawal | Not traced. Their seed 52 showed no difference in 277 queries. |
| An `unlisted_sample_count` of 4294967295 in 0.4 | Not reproduced. The wrong denominators of that log are calls-102, which `test_hot_block_has_the_calls_of_each_position` covers. |

## Tests that were too weak

`feature_pairs` always applies the search budget. `probes.rs` asserts `region_sum_hits_total`. The load driver and `public_files` compute their reasons, with [two exceptions](models-of-0.5.md).
The shortcuts destructure every option, so a new one does not compile until it is decided; that was only read.
With seed 2, the load driver reports three conservative `no_genotypes` at a site of seven people on Y. An earlier build of this round does too, and this is not traced.
