# Does one question get the same answer on every path?

| Must show | Result |
| --- | --- |
| The testers' scripts of 0.4 | Holds: 27 of 27 on `fd26332d`. Several scripts of calls-107, 111, 113, 116 and 117 pass with "inconclusive", which they allow, and one by naming the dataset as uncounted. |
| The leads of those reports | Tried, [below](#leads). |
| Seeded tests without a model | Holds. All 19 cases of `test_invariants.py` and `test_cached_answers.py` fail on 0.4 and pass now. |
| `feature_pairs` draws `calls`, `min_dosage` and consequences | Holds. |
| 300 new seeds pass | **Not met: 298 of 300 pass** on `fd26332d`. Both differences are the model's, [below](#new-seeds). |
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
| From 30000 | 180 | 2 | The model: 30037. The service: 30073. Both are in [calls-137](bugs/calls-137-uncounted-carrier-of-all.md). |
| From 31000 | 154 | 0 | |
| From 32000 | 138 | 2 | The service: calls-137 and [calls-138](bugs/calls-138-flank-of-a-short-symbolic-allele.md). |
| From 33000 and from 34000 | 100 | 0 | |
| From 26000, on `fd26332d` | 300 | 2 | The model: 26134 and 26037, below. |

In 21032, a dataset had an absent entry of `all` and a hidden record of the other. The service does not list it as absent, because that dataset makes the whole answer `filtered`. The model and the manual now have that rule.

In 26134, a dataset covered neither entry of `all`, and had uncounted evidence of both. The model called its site absent, and the service, as the manual says, did not. The model is fixed; with it, the default seeds, 26300 and 26301 pass, and the other 298 were not run again.

Seed 26037 **still fails.** The service's search for composites exhausts its budget of 100 million cells, and adds `related_variants` to `filtered`, as the manual allows. The model replays that search with the service's library, and counted 99.6 million.
From reading, it lacks the service's first test of all alleles together, and has another order of people. So it cannot predict a search within about 1% of the budget. It should either replay both steps, or the service should report the exhaustion.

The rate fell from one seed in 20 to 6 in the next 872, so further seeds can still find a difference. Each batch but the last was stopped for a newer build, and the seeds that were running then are not counted.

A seed took 40 s of CPU on average and up to 11 minutes, nearly all in the model, so a release build of the service would not have helped. The slowest spent 85% in alignments. The model now trims and caches those,
and caches each dataset's lookups, which a document needs for its result, sites, datasets and groups. Seven seeds then took a half to a seventh of their time, and 88 had a mean of 24 s. The testkit was built at `opt-level` 3 for these runs.

```sh
FEDVAR_SEEDS="$(seq 26000 26299)" cargo test -p fedvar --test cluster feature_pairs::answers_equal
```

## Inconclusive misses

`benchmarks/inconclusive_share.py` on `hospitals` at scale 0.25, with 459 people at 10 sites:

| Misses | 0.4 | 0.5 | 0.5 without the `XM_` transcripts |
| --- | --- | --- | --- |
| 4,934 SNVs, 4,997 indels and about 600 regions of 10 bases | 0 | 0 | 0 |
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
| An annotation on Y that differs after a withdrawal | Not traced. Their seed 52 showed no difference between files and summaries in 277 queries, nor in 480 on a later build. |
| Other carriers of `related_variants` on an updated summary, in a long repeat | Not reproduced in 720 queries of its seed. |
| With `people`, files are inconclusive where a summary is absent | Reproduced, and unchanged. From reading: a withheld call can be anybody's part of a composite, while a summary's keys show that nobody has one. The "absent" equals the answer without `people`, so neither is wrong. |
| A list of 1,163 carried SNVs takes 8 to 11 s in dense gVCFs | Not examined. The tester measured 21 s on 0.4. |
| An `unlisted_sample_count` of 4294967295 in 0.4 | Not reproduced. The wrong denominators of that log are calls-102, which `test_hot_block_has_the_calls_of_each_position` covers. |

## Tests that were too weak

`feature_pairs` always applies the search budget. `probes.rs` asserts `region_sum_hits_total`. The load driver and `public_files` compute their reasons, with [two exceptions](models-of-0.5.md).
The shortcuts destructure every option, so a new one does not compile until it is decided; that was only read.
With seed 2, the load driver once reported three conservative `no_genotypes` at a site of seven people on Y. Its command was not recorded, and four scenarios of `hospitals` with that seed now report nothing.

The model compares the reasons beside `unknown_values` exactly, and the manual now states its last unwritten rule for them. It still has one autosome, and no gaps or unverified datasets; only the tests without a model cover X and Y.
The rule cases now run on stored parts and on stale data. A second reader went through the GT kernels, the framing of BGZF and the index parser, and found no fault. The vector code of DEFLATE still has had no second reader.
