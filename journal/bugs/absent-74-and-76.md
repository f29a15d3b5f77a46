# Three gaps in the comparison of haplotypes

The oracle of true haplotypes found two, and a simulation of the same loci without a service found the third. The simulation calls `CompositeSearch`
directly, and takes a minute for 200,000 loci. Twenty seeds of the oracle have about 3,500, so they usually miss such a fault.

## absent-74: one cost model

**Cause.** In seed 218, `CCCGAA` becomes `GAAGGAAG`. With minimap2's costs, three mismatches and two insertions tie with a deletion of 3 and an
insertion of 5. With ours they cost 17 against 14, and the tolerance was 2. The differences between cost models add up over the edits of a haplotype.
The repeat after the change, which the report suspected, does not matter.

The table counts the loci at which an aligner reports an edit that the rule does not relate. A model is written as the costs of a mismatch, of opening a gap and
of each of its bases. "Others" is the worst of (10, 12, 5), (4, 6, 2), (8, 5, 4), (6, 5, 3) and (5, 5, 3), which the oracle does not have.
"Nearby" is the share of random edits within about 12 bases that are related.

| Rule | 400,000 of the oracle's loci: its aligners; others; nearby | 100,000 loci with 3 to 5 edits, and gaps of up to 12 bases |
| --- | --- | --- |
| (3, 3, 1) with a tolerance of 2, as before | 7; 98; 1.2% | 952; 1,786; 4.2% |
| A tolerance of 3 | 0; 4; 5.1% | 298; 715; 16% |
| A tolerance of a quarter of the composite's cost | 0; 4; 1.6% | 7; 73; 22% |
| One central model, (12, 12, 5) with 11 | 31; 7; 1.2% | 773; 521; 4.3% |
| The former model, or exactly one of the oracle's three | 0; 98; 1.2% | 0; 1,644; 4.3% |
| **The former model, or (3, 2, 1), (6, 4, 3) or (2, 3, 1), each with a tolerance below its opening cost** | 0; 0; 1.2% | 0; 40; 4.9% |

A higher tolerance was my first choice, because it is one line. But from 3 on, each part of an indel is related, and from 6 on every SNV. The oracle's own models would have passed the
oracle and helped no other aligner. The four models were chosen with all eight aligners in view, so "others" is no independent test of them.
The former model stays, so no inconclusive answer becomes absent.

## absent-76: an indel in the middle of its repeat

**Cause.** In seed 303, GATK's costs give an insertion, a deletion and an SNV in one homopolymer, in that order. R4 tries each indel only at both ends of its repeat.
At the left end the deletion precedes the insertion, and at the right end it overlaps the SNV. The complex variant that the three form was absent.

**Fix.** An indel gives one haplotype anywhere between its neighbors, so the search lists the orders of the alleles, and places each as far left as it fits.
That equals all placements, as a property test shows. Alleles that do not overlap have one order, where they had up to 64 placements.
The graph that rules out long clusters gets a placement after the end of each other allele. With every placement, it could use one deletion many times and would rule out nothing.

## Six nearest alleles

The alleles of a person's other haplotype could displace a member of a composite. A composite still has at most six, but they are chosen from more.

| Nearest alleles | Loci with a wrong absent, of 100,000 | Of 10,000 harder ones | Dense sites: inconclusive SNVs; indels; time for a lookup |
| --- | --- | --- | --- |
| 6, before all three fixes | 19 (38 of 200,000) | Not run | 3.2%; 3.0%; 0.4 ms |
| 6 | 12 | 18 | 3.6%; 3.5%; 0.1 ms |
| **8** | 0 | 0 | 4.6%; 3.7%; 1.4 ms |
| 10 | 0 | 0 | 5.0%; 3.8%; 4.5 ms |
| 12 | 0 | 0 | 5.4%; 3.8%; 11 ms |

"Dense sites" is a sites-only file, which counts as one person, with an SNV in 5 bases and an indel in 30. At half that density, 0.7% are inconclusive, and a lookup takes 0.2 ms.
Times are single runs on a busy machine. Nine or more alleles in one cluster can still hide a composite, and so can seven for a region. The manual states both limits.

## Results

| Check | Result |
| --- | --- |
| Seeds 301 to 320, with the first fix alone | Stopped after about 370 of 880 runs. The 11 failures were in seed 303, as far as they were examined. |
| Seeds 301 to 320 and 321 to 340, with all fixes | All 1,600 runs with small variants and 160 with structural ones passed. |
| Comparing a variant with one cluster | 29 µs against 33 before. Wavefronts now leave out the diagonals that a cost cannot reach, and an unrelated query needs one alignment in each model. |
| Comparing a region with one cluster | 350 µs against 200 before |

No miss of `benchmarks/inconclusive_share.py` is inconclusive.

| Data | SNVs | Indels | Regions of 10 bases |
| --- | --- | --- | --- |
| `peak`, scale 0.02, 100,002 people | 4,939 | 4,994 | 439 |
| `hospitals`, scale 0.25, 1,056 people | 4,893 | 4,994 | 462 |
| 300 people of 1000 Genomes, 3 Mb of chromosome 20 | 4,990 | 5,000 | 927 |

Nor is any of the 4,973 variants that only the other 203 people of that package carry.
