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
- Blocks hold no phase, so variants in trans form a composite too. The search takes a phase for each allele, and the decoder does not supply it yet.
  Statistical phasing places singletons at random, so only a phase from reads would be safe to trust.
