# Annotating files: batches, resident sums and two plans

## Decision

`fedvar annotate` reads its input twice. The first pass sorts the alleles in temporary files and sends them in batches of 16,000. The second pass writes the output. A batch is a request of its own, with no stored state, so the client repeats it at another coordinator after a failure.

A hit decides a verdict, and an annotation has no related variants. So a coordinator answers a batch in three steps:

1. It sends the small variants of each range of 4 Mb to that range's readers. Each returns one sum for each variant, over all of its datasets with resident counts.
2. The other datasets get tasks that only count. A summary sends its KeyCounts pages, and no carriers.
3. The variants without a hit, and structural ones, get the ordinary lookups of a list in all datasets.

If a site fails in step 2 after step 1 has summed some of its datasets, those variants also take step 3, so no value has a part of a site.

A worker keeps the sums of step 1 for the variants that at least 20 people, and one in 1,000, carry. They belong to one exact set of datasets, which each call confirms again. They are in the scans' partition of the cache, for at most 10 minutes after the last addition. Calls for one range run one after another, so that concurrent files find each other's sums.

## Options that lost

| Option | Why not |
| --- | --- |
| One stream for the whole file | A coordinator's failure needs a resumption protocol, and its memory needs flow control. Batches need neither. |
| An Arrow request body | Lines of text go through the resolver of single queries, so every spelling and error is the same. A batch is about 300 KB. The response is Arrow. |
| Sums that also read sites | One hung site would hold the sums of all others at that worker. Tasks already have retries, hedges and the rules for giving up a site. |
| A cache of totals at the coordinator | One of 3,000 datasets is replaced every 5 s, and each would invalidate it. A worker's set for one range changes about 30 times less often. |
| Related variants and witnesses in step 1 | Composites need carriers, so resident sites would be read for variants whose verdict is already `present`. |

## Measurements

All are from a `fast` build on 32 cores with a load average of 70 to 250. CPU times are inflated by that, and wall times are only indications. No row ran at full size. About 5,000 records of each genome are compared with the model, and none was wrong.

`fedvar bench --scenario annotate [--resident] --rate 1 --scan-count 0 --duration-s 1` on `full --scale 0.05`, a genome of 245,805 variants:

| Change | Resident: a variant in a dataset | Default: CPU of the service | Default: bytes of all sites |
| --- | --- | --- | --- |
| The three steps, with Counts pages in step 2 | 2.1 µs | 121 s | 5.0 GB |
| Cursors in a chunk, a table of classes, KeyCounts pages, 2,048 lookups a task, and surroundings only in step 3 | 1.0 µs | 52 s | 1.8 GB |

The changes of the second row were measured only together. Before them, a search of the keys that could not answer was up to 40% of the default run, and surroundings were a third of a coordinator's time.

With other queries, at a raised scheduling priority:

| Run | Time | Rate | Others' p99 | A site sent, median and most |
| --- | --- | --- | --- | --- |
| `annotate --resident --rate 100 --scan-count 0`, `full --scale 0.05` | 1.3 s | 189,000/s | 177 ms | 3 MB, 5 MB |
| `annotate` at peak load, the same federation | 3.5 s | 70,000/s | 367 ms | 54 MB, 74 MB |
| `consortium-annotate --rate 100 --scan-count 0`, 300 sites, `--scale 0.25 --no-withdrawals` | 13.7 s | 87,000/s | 1,006 ms | 1 MB, 657 MB |

The targets need 500,000/s, 83,000/s and 200,000/s, so none is shown yet. These runs are all within a cold start, and the bytes include those of the other queries.

`consortium-annotate --rate 1 --scan-count 0 --duration-s 1` on 30 sites at `--scale 0.1` without withdrawals, 20 genomes with 456,350 variants in all:

| `--tuning` | Workers | Coordinators | Rate |
| --- | --- | --- | --- |
| The defaults | 5 s | 4 s | 319,000/s |
| `worker.caches_common_sums=false` | 8 s | 4 s | 177,000/s |
| `query.sums_resident_counts=false` | 44 s | 14 s | 91,000/s |

The client takes 6 to 7 µs of CPU for a variant, a third of it to compress the output.

## Lists of `/v1/queries`

Their entries name related variants beside a hit, so they cannot take steps 1 and 2. They share three changes: ascending lookups decode the rows and the tracks of a block once; an SNV in a dataset with withdrawals counts the people at its base, without tracks; and a lookup outside a dataset's footprint searches no keys.

For the list of `benchmarks/central_peer.py`, sent one at a time, the last two changes took the workers from 1,625 to 932 ms, with an identical result. The coordinators fell from 543 to 315 ms without a change of their own here, so much of that gain can be the machine's load or other commits. Tracks were about 40% of the workers' profile before, and are about 10% now. The peer takes 219 ms, so the target of 110 ms is missed by a factor of 11.

What is left: 400,000 searches of keys (14% of the workers, mostly cache misses), one encoded result for each variant and dataset, and 6 MB of JSON. The next step is to let workers sum the misses of a list, as a probe does for one variant.
