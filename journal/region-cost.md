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

Each row of the tables is one run by the method above, so differences below a quarter mean little.

## What remains

- **Reads.** Evaluating pages is 16% of the workers' CPU for an uncached count. The rest is the cost of 50 to 60 reads and 40 tasks, in which no
  function has more than 6%. Only `resident: counts` removes the reads.
- **Unsaturated hot counts.** On `full`, 30% of the hot counts have a dataset in which somebody is no carrier, and need about 29 tasks.
- **A replaced dataset** makes each coordinator merge every block again in which it is not silent.
- **`consortium` at full size** has blocks of an estimated 10 MB, so 512 MiB do not hold its longest hot gene.
- **Listing** takes about 60 ns a row on the busy machine. Most of that is probably the unpredictable number of classes in a row.

A profile of the `fast` build overstates small functions such as `extend_from_slice`, because it inlines nothing across code generation units.
