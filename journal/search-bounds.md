# Bounds of the comparison of haplotypes

**Problem.** The [comparison](haplotype-comparison.md) has bounds, and in 0.4 each of them ended with "not related"
([calls-113](bugs/calls-113-bounds-of-the-comparison.md)). It also lacked the one bound that it needed, on its time
([calls-109](bugs/calls-109-search-in-a-long-repeat.md)). The rule is now that a bound gives `related_variants`. The difficulty is to apply it
without making ordinary misses inconclusive.

**Time.** A deadline was rejected, because the same data would answer differently on a busy worker. The budget counts work, in cells of an
alignment table: 100 million for a variant, and 300 million for a tile of a region. Keys and hot blocks run the same search over the alleles of
all people, and leave the answer to the blocks when it is exhausted.

**Long runs.** 0.4 combined six of the eight nearest records. A tester found 142 of 1,682 queries wrongly absent beside seven or more.

| Option | Result |
| --- | --- |
| The variation graph decides above six | It over-approximates, so no naive oracle can check it, and it gives up on windows of over 400 bases. |
| Every subset of eight, and the graph above that | Chosen. It adds 9 subsets to 246, and the oracles stay exact. |
| The same for records without genotypes | Rejected. A large sites-only file has a record every few bases, so nearly every miss would be inconclusive. They keep the subsets alone. |

At first the graph decided for a run anywhere in the query's repeat, and the run was listed in `related_variants`. The graph is loose for a dense run,
so `feature_pairs` showed unrelated variants from 100 bases away, even beside hits. The run must now be within 10 bases, and gives only the reason.

A region has no graph. Beside a person's run of over eight, it is inconclusive if the run is within 10 bases of it. With a filter by consequences,
some SNV or short indel there must be able to have one: in a large cohort, somebody has such a run in an intron of most genes.

**A partly called delins.** 0.4 asked only whether the query is a part of a haplotype. A complex query, or an MNV of over three bases, now also asks
the reverse, for one indel or MNV, or for two records of one person. One shared SNV does not count: every delins would be inconclusive in a large cohort.
Neither do two SNVs of a codon's three, which pileup callers do not miss.

**A rare pair of common SNVs.** A composite was as frequent as its rarest record. Summing its carriers over all datasets would be exact, but needs a
third round of the query. Its frequency within one dataset is unsafe, because 1 of 20 people can be 1 of 10,000. A worker therefore compares its own
carriers with the limit times the people of *all* datasets, which can only err towards inconclusive. To keep that rare, only records that can
share a codon are combined.

**No reference.** Relating every indel of equal length within 100 bases would make left-aligned misses inconclusive too. Two spellings can be one
variant only if the right one, with its anchor, continues the repeat of the left one's unit. So two left-aligned indels are never related.

## Measured

`benchmarks/inconclusive_share.py` on `hospitals` at scale 0.25, with 459 people at 10 sites:

| Misses that are inconclusive | 0.4 | 0.5 |
| --- | --- | --- |
| SNVs, indels, regions of 10 bases | 0 of 4,934, 4,997 and 601 | The same |
| `lof` in 320 genes, with either value of `calls` | 2 of 41 | 41 of 41 |

The rise comes from the rule for transcripts that do not map, which each synthetic gene has, and not from these bounds. It was measured before any later change of that rule.
No call of that federation changes a verdict under `calls`, so it does not show what hidden calls cost.

In the repeat of calls-109, a first calibration took 0.43 s of CPU for each miss, against 6 to 12 s in 0.4. A base of a haplotype was then given 2.5 times the weight.

The contig of `feature_pairs` is one repeat, and on seed 1004 two answers were inconclusive where the model had "absent". A trace showed the budget as the cause: the search for
`1:77:ATTT:A` in one dataset ended at 100,052,747 cells, without a long run. The service kept its rule, and the model lacked it. The model now runs the service's own search on its clusters, to count the work.
At first it did so only for a document that differed, which accepted both answers. It now does so for every question, and remembers the results.
Seed 1004 passes, and is no default seed, because it takes over a minute.
