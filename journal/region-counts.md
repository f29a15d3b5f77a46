# Counting a region without sets of people

## Problem

On `consortium`, an uncached region's `count` read 27 MB, and a scan 55 MB. Distinct carriers needed the set of every row, or a vector with each person's sum.
Only a *saturated* region, in which everybody is a carrier, needed neither. Genomes are saturated beyond about 10 kb, and an exome never is within one gene.

We planned and evaluated 30 regions of 1 to 100 kb against all 3,000 summaries in one process, without a cache (`--scale 0.03`, one thread, no link-time optimization).
The figures are for one query. On so short a genome most genes are popular ones, so it has 20 times the panels of a region at full size.

| Datasets | Read | Requests | Before: Counts; Calls; Dosages; gaps, in MB | CPU, ms | After: Counts; RegionCounts; gaps | CPU, ms |
| --- | ---: | ---: | --- | ---: | --- | ---: |
| Exomes of 20,000 people or more | 197 | 199 | 0; 12.88; 0; 1.20 | 4.1 | 0; 0.56; 0 | 0.9 |
| Smaller exomes | 191 | 191 | 0; 3.68; 0; 0.32 | 1.7 | 0; 0.28; 0 | 0.6 |
| Genomes of 20,000 or more | 71 | 120 | 0.53; 1.46; 0.04; 0.64 | 2.3 | 0.53; 0.05; 0.65 | 1.5 |
| Smaller genomes | 18 | 24 | 0.14; 0.07; 0; 0.33 | 0.4 | 0.14; 0.01; 0.33 | 0.3 |
| Panels | 312 | 312 | 0; 0.60; 0; 0.01 | 1.0 | 0; 0.09; 0 | 0.5 |
| Sum | 789 | 846 | 21.9 in all | 9.4 | 2.6 in all | 3.8 |
| Those with withdrawals | 85 | 96 | 0; 4.64; 0.69; 0.19 | 5.8 | Unchanged by this section | 5.7 |

A *gap* is the bytes between two pages of one request. The same for a scan of at least half of a contig, which has only three genes here, so that exomes read Calls pages in place of Dosages:

| Datasets | Read | Requests | Before, MB | CPU, ms | After, MB | CPU, ms |
| --- | ---: | ---: | --- | ---: | --- | ---: |
| Exomes | 447 | 456 | 43.1 of Calls, 5.0 of gaps | 18.7 | 1.3 | 1.5 |
| Genomes | 89 | 178 | 0.7 of Counts | 1.9 | 0.7 | 1.9 |
| Panels | 569 | 569 | 1.2 of Calls | 2.0 | 0.2 | 0.7 |
| Those with withdrawals | 119 | 131 | 7.9 of Calls, 0.7 of Dosages, 0.6 of gaps | 9.4 | Unchanged | 9.2 |

## The floor

A dataset's answer is two numbers, but a table of all pairs of edges has 29,000 entries for a gene of 240 variants. The least that is linear in the data is one number for each distinct pair of a variant and the previous variant of
one of its carriers. That is about 2 kB for a gene of an exome, so 1 MB for a query. The request costs more than those bytes: 240 µs at the worker and the site ([read-ahead](read-ahead.md)), or 130 ms for 550 of them.

## Options

| Option | Result |
| --- | --- |
| Store the gap between each person's consecutive variants where it starts, and count the gaps that contain the region | The first idea. A page then depends on later parts, up to the end of the contig for a person without a further variant, so the writer would hold every page back. |
| **Store each gap where it ends:** the number of people by their last variant at the page's start, and how many move to each later one | Chosen. A page depends only on earlier parts. Ordering a person's variants by their *end* makes a deletion that starts before the region exact, without a special case. |
| Leave out gaps below 1 kb | It works only in the first form. We estimated that it halves the section for genomes, and it would need the Calls pages for short regions. |
| Put the alleles of all earlier variants in reach into each page, so that one page suffices | 15,000 rows for 100 kb of a genome. The head has cumulative alleles instead, and an exome's two pages are one request anyway. |
| Build the pages in the writer's thread from the Calls pages | That thread would do work for each call. Parts collect their entries in parallel, and the writer only resolves each person's first entry in a part. |
| One count for all strata | `sample_count` needs the carriers of the uncovered strata. An entry has a stratum, which costs nothing if there is one. |
| Use the section for saturated regions too | Counts pages have the same size and can be resident, so those stay. |
| Make the section resident | 1.14 GB for the 500 exomes, against 0.27 GB of their keys. `resident: keys` promises members that no counts are loaded without a query, so the cache holds them instead. |

The answer has numbers in place of sets, so it cannot be united with another. Only the sole task of a dataset uses it. Several regions, groups, filters, `min_dosage` and ploidies use the sets as before.
A region without a hit is read again from its Counts pages for the witnesses. A second dependent read decides the p99 at a slow site, and by the generator's geometry one region in 200 touches an exon's bin of 256 bases but not the exon.
So a region that no file covers skips the section.

## Results

`--sites 60` at full length, one coordinator and three workers, empty caches, one run each on a machine with three times as many threads as cores. CPU times include idle time. "Without" is
`worker.reads_region_counts=false`, which plans as a summary without the section does. Neither run reads ahead, and every answer was right.

| For each query | Reads | MB | Workers, ms | Sites, ms | Coordinator, ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| Uniform `count` at 18/s for 40 s, without | 130 | 4.84 | 41.7 | 21.9 | 9.5 |
| With the section | 113 | 1.05 | 31.8 | 15.8 | 9.4 |
| A first wave of 200 scans, without | 189 | 9.7 | 91 | 52 | 22 |
| With the section | 134 | 1.4 | 51 | 17 | 15 |

The reads fall only because small pages stay in the cache. We had expected the CPU time to follow the bytes, and it follows the requests.

## Cost

| Summary | Without, MB | With | Share of the CPU time of `summarize` |
| --- | ---: | ---: | ---: |
| 39,512 genomes in one VCF (`peak`) | 30.4 | 31.6 | 1.7% |
| 4,000 exomes, a VCF each (`hospitals`) | 16.0 | 17.2 | 0.3% |
| 100 genomes, a gVCF each | 38.4 | 42.0 | 0.5% |
| 400 genomes, a VCF each | 31.3 | 39.7 | 1.7% |
| 300 genomes, joint-called | 20.6 | 27.6 | 8.3% |
| 200 genomes, joint-called | 15.3 | 20.7 | 8.2% |

The shares are the section's functions in a profile, without the decoding of sets that they call. These files have failing lines, so there is a second copy for `pass_only`. On `consortium`, which has none, a period of 131 kb
has 243 kB in a genome (4.6% more), 1.95 kB in an exome (3.0%) and 0.29 kB in a panel (9.5%). A genome's head has as many more pages as it has Counts pages.
A cluster of 0.4 registered such summaries of `hospitals`, and answered 303 counts correctly.

## What stands in the way

- **A saturated genome takes 1.6 requests for a region and 2 for a scan,** only for the alleles at the edges. That is 145 of a count's requests, the largest share once the exomes are cached, and their 26 GB of Counts pages fit no cache.
  A section with only each row's distance and alleles would have about 9 bits a row, or 2.7 GB. It would need one request, and mostly none. We estimated 5% of the mix's CPU time, and did not build it.
  Joining two edges up to 200 kB apart would save 50 requests, but add 3 MB.
- **Datasets with withdrawals** still read Calls and Dosages pages for the withdrawn people, which is now most of a count's bytes.
- **Without the section,** an exome's count reads its gene's Calls pages, in 8 to 20 µs of evaluation for each 250 µs of request. We left that path as it is.
- **A hot count** has a flat profile: at the workers, summing Counts pages is 5% and this section 1.5%.
