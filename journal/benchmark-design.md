# The generator, the oracle and the peer

## A model instead of stored answers

A run checks 48,000 answers and 800 scans against 16 GB, without the decoder under test. Each 36-base slot has one locus, and
its alleles, frequency and carriers derive from the seed, so any locus of any dataset is computed alone. The oracle keeps only
the totals of 32 kb windows. Alleles are left-aligned by construction, and some datasets write them right-shifted, so the oracle
does not share the service's normalization either. A test compares it with `bcftools norm` and `query`, on X and Y too.

## Choosing the content

The size, the people and the 60,000 range reads of the largest contig are given. They fix the genome at a tenth of the human
one, and leave the mix of formats open. By estimate, GT-only files alone would hold 1.2 TB of text, and multi-field files at
large sites would exceed what one link sends in 30 s. So 12 small sites (hospitals) have five fields, and the
biobanks have GT only. The first weights gave 22 GB; two corrections gave 16.12 GB.

Generation takes 110 s on 32 cores, and 80% of it is deflate at level 6. We kept that level, because it is the default of
`bgzip` and the level affects the speed of decoding.

The driver stores responses unparsed and checks them afterwards. That costs memory (1.5 GiB at peak, 6.2 GiB for 20 s at 10,000
queries/s), and keeps the driver at 17 of the run's 1,552 CPU seconds.

## The peer

- cyvcf2 holds the GIL during a BCF read, so readers are processes.
- `genotype.array()` makes a Python call for each sample. `format("GT", int)` cut the CPU time of a query from about 730 to
  430 ms (one run each, on a shared machine).
- htslib requests open-ended ranges. Each open file therefore holds one of the site's slots, which bounds the open files of a
  reader, and a seek discards what the site has sent ahead: about 2 MB for each read.

| Readers for each site | p99 at 8/s | At 16/s | At 30/s |
| ---: | ---: | ---: | ---: |
| 4 | 647 ms | 740 ms | 7,552 ms |
| 8 | 1,217 ms | 1,645 ms | |
| 10 | | | 8,395 ms |

We expected more readers to hide the latency. They were slower, probably because each can keep fewer files open under the cap.
The count of chr1 took 67 s with 2 readers a site, using about 16 cores; with 4 it used all cores and had not ended when the run was
stopped at 31 s. Its 1,068 CPU seconds put the best case at 33 s, which is 22 times fedvar's.

Not tried: parsing raw tabix lines with NumPy instead of htslib's VCF parser, and a cache of results.

## A fault of the oracle

The first run with an exome dataset at full scale reported 14 wrong answers. The sampled ones were all lists with a long deletion that overlaps an exon, from a region that overlaps none. The service does
not read a dataset that does not cover the region, and leaves its people out of the row's `unlisted_sample_count`. The oracle counted them by the variant's span. The service is right, because
it cannot know that an unread dataset does not list the variant, and the oracle now follows that rule.

## The length of `interactive`

It ran for 30 s, which weighs the cold start four times as much as the 120 s of the peak load whose interactive part it is. It now runs for 120 s. `query-cost.md` has the figures for 30 s and 6 s.
