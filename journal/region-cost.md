# The cost of regions and of hot data

## Problem

Regions are a quarter of the queries and two thirds of the CPU, and 70% of all queries fall on ten genes. At `b06fec51` every class
was far from its floor.

The figures below are the CPU ms of one coordinator plus those of three workers for each query, from `fedvar bench --attach --scenario interactive
--mix MIX --hot-percent 0|100`, in a build without link-time optimization. The machine ran two to three times as many threads as it has cores, and
the rates were low, so they include idle CPU and are about twice those of an idle machine. "Hot" is the share that hot blocks answered alone.

| Class | `full --scale 0.05` | Hot | `hospitals`, a quarter of its people | Hot | `consortium`, 30 sites | Hot |
| --- | --- | --- | --- | --- | --- | --- |
| Hot variant | 1.05 + 0.63 | 65% | 1.24 + 0.45 | 91% | 2.05 + 2.57 | 54% |
| Hot `records` | 4.6 + 2.0 | 95% | 5.3 + 4.2 | 87% | 16.1 + 28.0 | 72% |
| Hot `count` | 1.7 + 2.4 | 69% | 2.7 + 3.7 | 0% | 4.8 + 7.7 | 0% |
| Uncached `records` | 21.1 + 41.6 | | 13.2 + 27.3 | | 34.8 + 107.7 | |
| Uncached `count` | 5.3 + 18.5 | | 6.5 + 14.7 | | 9.2 + 37.6 | |

## What the profiles showed

1. **Hot variants.** The guess in [engine-cost.md](engine-cost.md) was half of the cause. One dataset's possible composite did decline the whole lookup. But the
   search also included the query's own row, so every present variant with a neighbour within 10 bases "could" be a composite of itself.
2. **Listing** took about 230 ns a row: 20 multiplications for each class, then two attempts to pack the sum, each of which unpacks it again.
   The coordinator decoded each row twice, at 80 ns together.
3. **Loads** were most of the workers' CPU for hot queries, because a block is fetched again every 30 to 54 s only to confirm it.
4. **Hot counts never stay at the coordinator on realistic data.** `full` flatters: some exome or small cohort is always unsaturated.
5. **Withdrawals** took 45% of the workers on `consortium`, where one dataset in ten has any: tracks are rebuilt from each person's changes.

## The design

| Step | Mechanism |
| --- | --- |
| Lookups | A block declines for one dataset at a time. A bitmap by position tells which datasets have the plain result. |
| Rows | A row's usual counts are lanes of one word, and counts are linear in the people of each class. So a worker computes the word with one multiplication for each class, and the merge adds lanes. Keys and words are two columns. |
| Variants | A block fills the probe of each site itself, so neither a worker nor a plan of all datasets is needed. It has no part for a dataset that is silent in it. |
| Hot rows | A block keeps compressed chunks of 1,024 rows, which results share. A query encodes only the ends of its region. |
| Hot counts | The block sums the datasets that it decides. A site with an unsaturated panel goes to the workers' stored sums, and an unsaturated genome gets a task on cached pages. |
| Refreshing | A probe confirms a summary, which is not read again. |
| Memory | An entry is an index into the distinct pairs of dataset and word, and totals are varints. |
| Cold starts | A region that overlaps a hot block loads its other blocks and waits, because that costs about as much as its own tasks. It does so only if every dataset has a summary: from files, the load read beyond the region. |

Rejected on paper:

- **Columnar Counts pages.** They would save about 1 ms of an uncached `records`, or 0.03 ms of the mix, and change every reader of a block.
- **Sending pages unevaluated.** A page has 17 bytes a row, and groups, filters and withdrawals would still need evaluated rows.
- **Remembering the counts of each distinct string of classes.** It would exploit the pool of `full`. Real rows rarely repeat.
- **Carrier sets in hot blocks.** Members are promised that a coordinator keeps them only while a query runs.
- **A table of the gaps between each person's variants.** It gives the distinct carriers of any region and names nobody. But gaps cross
  blocks, so each table needs the sets of 100 kb more, and building one would take an estimated 0.4 s on `full`, at each coordinator.
- **Keeping the JSON of hot rows.** A row has about 400 bytes of JSON and 5 in a chunk, so the hot genes would take 200 MB or more.
- **Updating a block in place** when one dataset is replaced. A new row needs the baselines of all datasets, so we estimated a gain of only three times.

## Results

Each figure is one run by the method above, so a difference below a quarter means little. The later builds also have other changes, such as the
workers' probe and the new keys, and the last one inlines more in `fedvar-evaluate`. Hot classes include their misses and loads. **No class has reached its floor.**

| Class | Floor on `full` | `full`: before; after `35a3bbfb` | Hot | `hospitals` | Hot | `consortium`, 30 sites | Hot |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Hot variant | 0.05 | 1.7; 0.64 + 0.14 | 96% | 1.7; 0.89 + 0.24 | 99.5% | 4.6; 0.94 + 0.21 | 93% |
| Hot `records` | 0.2 | 6.6; 3.2 + 1.3 | 97% | 9.5; 3.9 + 2.0 | 99.6% | 44; 6.6 + 5.2 | 100% |
| Hot `count` | 1.0 | 4.1; 1.4 + 2.7 | 70% | 6.4; 3.2 + 3.4 | 0% | 12.5; 3.5 + 4.8 | 0% |
| Uncached `records` | 2.8 | 63; 13.7 + 27.8 | | 41; 12.6 + 20.4 | | 143; 33 + 58 | |
| Uncached `count` | 5.5 | 24; 2.9 + 19.6 | | 21; 6.1 + 12.7 | | 47; 8.2 + 23.7 | |

Idle CPU is much of the small figures: for hot `records` on `hospitals`, the workers ran 0.2 tasks a query and still took 2 ms.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Packed words, and declining one dataset at a time, with the workers' probe | Uncached `records` on `full` | 21.1 + 41.6 | 14.8 + 30.9 |
| | Hot variants on `full`; the hot share | 1.05 + 0.63; 65% | 0.66 + 0.17; 98% |
| The block's own probe, and shared chunks | Hot `records` on `full`, coordinator | 4.5 | 3.9 |
| | Hot variants on `full` | 0.66 + 0.17 | 0.86 + 0.23, so no gain with 40 datasets |
| A table for one group, and the JSON writer | Uncached `records` on `consortium`, workers, with the new step counter | 73 | 49 to 58 |
| | The share of `write_rows` in hot `records` | 23% | 5 to 7%, without its copies and floats |
| Distinct entries, and encoded totals | One block of `full`; of `consortium`, in MB | 1.66; 2.74 | 0.96; 1.43 |
| Confirmations, neighbours, and a merge on its own thread | The hot share of `records` on `consortium`, at 20/s after 6 s | 78% | 100% |
| Baselines summed by distinct counts | Uncached `records` on `consortium`, coordinator | 33.0 | 33.2, so no measured gain |

Mistakes:

- A variant first counted a sixteenth of a region whenever most of its datasets needed no task. A present `count` still costs 14 reads, so hot variants
  stayed cold for too long. The score now follows the share of datasets with a task.
- The block's probe gave its own age to a site without summaries, which could then appear in `stale_sites`. A test now covers it.

## What remains

- **Reads.** Evaluating pages is 16% of the workers' CPU for an uncached count. The rest is the cost of 50 to 60 reads and 40 tasks, in which no
  function has more than 6%. Only `resident: counts` removes the reads.
- **Unsaturated hot counts.** On `full`, 30% of the hot counts have a dataset in which somebody is no carrier, and need about 29 tasks.
- **A replaced dataset** makes each coordinator merge every block again in which it is not silent.
- **`consortium` at full size** has blocks of an estimated 10 MB, so 512 MiB do not hold its longest hot gene.
- **`test_lower_limit_ends_the_stale_data` failed once in CI:** a document during the outage had no `stale_sites`. It passed 124 further runs, and the cause is unknown.
  Its dataset has no summary, so neither probes nor confirmations apply. A partial answer would explain it, and the test now prints the document.
- **Listing** takes about 60 ns a row on the busy machine. Most of that is probably the unpredictable number of classes in a row.

A profile of the `fast` build overstates small functions such as `extend_from_slice`, because it inlines nothing across code generation units.
