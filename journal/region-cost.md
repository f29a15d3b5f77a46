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
| Hot rows | A block keeps its stored chunks and their JSON. A result refers to whole chunks. |
| Hot counts | A table of the gaps between each person's variants gives the distinct carriers of any region, and holds no people. |
| Refreshing | A summary is confirmed, and not read again. |

Rejected on paper:

- **Columnar Counts pages.** They would save about 1 ms of an uncached `records`, or 0.03 ms of the mix, and change every reader of a block.
- **Sending pages unevaluated.** A page has 17 bytes a row, and groups, filters and withdrawals would still need evaluated rows.
- **Remembering the counts of each distinct string of classes.** It would exploit the pool of `full`. Real rows rarely repeat.
- **Carrier sets in hot blocks.** Members are promised that a coordinator keeps them only while a query runs.
