# All cost models in one alignment

**Problem.** `may_contain_allele` was 14 to 16% of a coordinator's time for hot variants on `consortium`. For each dataset with over three alleles near the query, it aligned the query
to their variation graph six times: once for each cost model, and once with wildcards.

| Option | Time for 8,766 excluded queries of random loci | Verdict |
| --- | ---: | --- |
| Six scalar passes | 208 to 240 ms | What existed |
| One pass over `[i16; 8]`, left to the compiler | 1,035 ms | Five times slower in a build with 16 codegen units; it was not examined why |
| **One pass over `wide::i16x8`** | 103 ms | Chosen. SSE2 and NEON have all its instructions, so it needs no dispatch. |
| One test of all datasets' alleles together | Not built | Five million genomes have nearly every SNV, so it would rarely exclude anything. |

The times include building the window and the placements. On 60,000 random loci the old and the new code gave equal results. Costs are capped at those of a gap of 128 bases, and a window
has at most 400, so 16 bits suffice; additions saturate.
