# Comparing haplotypes

**Problem.** Rules about pairs of records decided which small variants are related. They missed an indel inside an MNV, an MNV of three indels,
and any SNV that another aligner reports for a carried haplotype. They also related an MNV to SNVs of different people at different sites.

**Decision.** A query is related to a composite of one person's nearby variants if it lies on a nearly optimal alignment of that composite
(`docs/verdicts.md`). The code is in `fedvar-genome/src/haplotype`. `tests/variants/test_true_haplotypes.py` starts from true haplotypes, and
writes them as three aligners and eight pipelines do.

## Avoiding reads

Who carries what is only in Calls pages, so each source first asks whether any subset of the nearby variants could be related.

| Option | Outcome |
| --- | --- |
| Enumerate the subsets as if one person had all | Exact, and used for up to six variants. At one variant in 8 bases, an estimated third of the variants are in longer chains. |
| Mark each row that somebody carries in a cluster | Not built. The builder needs carriers for it, which blocks of counts from source files lack, and the marks of two files of one person cannot be merged. |
| Align the query to the variation graph of all nearby variants, each at a negative cost | Used for longer chains. It needs no stored data, so keys, Counts pages, shard rows and hot blocks share it. It is loose where an insertion and a deletion of a repeat cancel. |
| Mark the keys | Used too, for one bit a key, so that most lookups in keys align nothing. |

Where carriers are needed, a trie groups people by their nearby variants in one pass, and each distinct cluster is compared once.
After 200 million table cells in one search, further composites count as related.

## Regions

A cluster can cross the end of a region, a window or a page. Passing margins through every source would touch each of them, so a task without
a hit sends lookups instead, which are never divided: one for each edge and, with a filter, one for each 512 bases with adjacent variants.
Keys usually answer them. From uncached source files they are a second read.

The frequency of a composite is unknown to a worker, so that of its rarest record stands for it. A rare combination of common variants
therefore gives no reason. The whole composite counts only where one of its changes is in the region; otherwise each position between two
SNVs of one person would be inconclusive.

## What is listed

Listing the composite itself would often repeat the query, name a variant that no query can count, and need bases that an assembly without a
reference lacks. Its records are listed instead.

## What stays conservative

- Without a reference, the flanks of a complex allele are unknown, so it stays related to whatever it overlaps.
- Six nearest variants cannot make up an MNV of eight SNVs, which the pair rules related. More than six variants inside such a query are tested with the graph.
- Statistical phasing places singletons at random, so a phase without PS counts only in a file of at most 50 samples. A row with 48 classes of calls drops further phases.

## Share of inconclusive misses

`benchmarks/inconclusive_share.py` draws 5,000 SNVs, 5,000 indels and 1,000 regions of 10 bases. The target is at most 1% for the first two.

| Data | SNVs | Indels | Regions |
| --- | --- | --- | --- |
| `peak`, scale 0.03, 100,000 people | 0 of 4,960 | 0 of 4,992 | 0 of 470 |
| `hospitals`, scale 0.25, 1,329 people | 0 of 4,927 | 0 of 4,996 | 0 of 573 |
| 300 people of 1000 Genomes, 3 Mb of chromosome 20 (Debian's `shapeit4-example`) | 0 of 4,986 | 1 of 4,998 | 0 of 930 |

None of the 4,973 variants, 94 of them indels, that only that package's other 203 people carry is inconclusive.

With the flanks of [absent-71](bugs/absent-71-to-73.md), no miss was inconclusive on any of the three. The regions were 490 on `peak` at scale 0.08, 302 on `hospitals`
with 21,020 people, and 918 on the real calls.

## The oracle on new seeds

On seeds 101 to 120, all 800 runs with small variants passed, and 13 of 80 with structural ones failed for one cause. A symbolic deletion is not shifted
in its repeat, so a region in the repeat but outside the written span is absent, although the spelled deletion is present there. The oracle's region was first moved
to hide that; [absent-71](bugs/absent-71-to-73.md) has the fix.
