# A miss in a long tandem repeat took seconds

**Found by** an independent tester of 0.4. In a repeat of 1,440 bases with 10,000 people, one absent SNV cost 6 to 12 s of CPU. A list of 11 made a healthy site partial, and the worker computed on for 40 s after the query.

**Cause.** The search had a limit, but counted only the cells of its alignments, which are few. The time went into reading and copying the 1,440 bases of each haplotype. Beyond the limit it also went on through every person.

**Fix.** The search charges every step that grows: subsets, orders of indels, bases of haplotypes and cells of the graph. At the budget it ends, and the miss has `related_variants`, without listing any ([design](../search-bounds.md)). A worker evaluates at most 8 lookups of one long repeat between two points of cancellation.

**Cost.** Such a miss is inconclusive, where 0.4 could prove it absent if the user waited.

**Test.** `test_miss_in_a_long_variable_repeat_exhausts_the_search` in `test_search_bounds.py`.
