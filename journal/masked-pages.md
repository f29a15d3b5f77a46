# Withdrawn people are subtracted

## Problem

On `consortium`, one dataset in ten has withdrawn one person in 500, and has not summarized that. Every query of such a dataset read Calls pages and counted all remaining people.
`StepCounter::add_change`, `pack_snvs`, `read_gaps` and the other decoders of sets were about 15% of the workers.

The figures here come from a program that plans and evaluates 40 or 60 random queries on the summary of each genome and exome dataset in one thread, without a cache or a network,
on a busy machine and without link-time optimization. Each is the sum over those datasets for one query. Panels are left out, and so are hedges and the gaps inside a request.

### The bytes of an uncached `records`, before

| Datasets | Number | People | Page | MB | Evaluation, ms | As Counts pages, MB |
| --- | ---: | ---: | --- | ---: | ---: | ---: |
| Genomes of 40,000 people or more | 43 | 3.5 million | Counts | 4.9 | 15.5 | |
| Smaller genomes | 46 | 1.0 million | Counts | 2.8 | 8.2 | |
| Exomes of 40,000 or more | 103 | 5.6 million | Counts | 0.5 | 1.5 | |
| Smaller exomes | 344 | 6.1 million | Counts | 1.0 | 3.5 | |
| With withdrawals: genomes of 40,000 or more | 4 | 0.30 million | Calls | 9.8 | 47.8 | 0.44 |
| Smaller genomes | 7 | 0.16 million | Calls | 4.5 | 20.3 | 0.39 |
| Exomes of 40,000 or more | 11 | 0.62 million | Calls | 0.8 | 6.3 | 0.05 |
| Smaller exomes | 42 | 0.77 million | Calls | 1.1 | 9.5 | 0.13 |
| All | 600 | | | 25.6 | 113 | |

So 11 genome datasets had 56% of the bytes and 60% of the evaluation. A uniform variant reads one page from a dataset that the keys leave open: about 4 kB of Counts, or a Calls page of one
byte for each person, 39 kB on average. The measured 20 reads and 0.2 MB are therefore about 17 Counts pages and 3 Calls pages, and those 3 have two thirds of the bytes. That split is derived, not measured.

### The floor

The answer needs the Counts pages (1.0 MB for these datasets) and the withdrawn people's own alleles, which have 0.05 MB. But a Calls page is ordered by variant, and its checksum covers all of it,
so those 0.05 MB are spread over 15.5 MB. Without another section, the floor of a first read is those bytes, and that of any later query is what a cache keeps of them.

## Options

| Option | Numbers | Verdict |
| --- | --- | --- |
| Count the remaining people faster | `step-counting.md` did that. Its cost still grows with the calls of all people. | No |
| **Follow only the withdrawn people, and subtract them** | 82 to 29 ms for rows. Tracks then need the Counts pages too: 1.0 MB, and a request for each dataset. | Chosen |
| **Cache the masked Counts block of each Calls page** | 0.91 MB in place of 15.5. The whole genome has 2.8 GB in place of 47. A hit needs no read, and 4 ms. | Chosen for rows and variants |
| For rows, cache only the withdrawn people's calls, and subtract in each query | About 0.2 GB, but a hit still reads the Counts pages. A Counts page also does not say which class is the remainder, so rows must be matched by a rule of their own. | Not built |
| Align masked pages with the Counts pages | The plan would be the unmasked one. But a Calls page of 500,000 people overlaps many Counts pages, and would be parsed for each. | Not built |
| For a count, skip the sets of a saturated region | It helps only genomes, and must still sum the dosages of everybody. | Not built |
| **Count everybody as if nobody had withdrawn, and subtract cached withdrawn pages** | 5.2 to 2.7 ms on a miss, and 0.2 ms on a hit, each without the count of everybody. 0.016 MB are cached in place of 4.9. A miss has one or two more requests. | Chosen |
| A section ordered by groups of people | With 100 withdrawn among 50,000, 12% of the groups of 64 have one. That is 100 ranges for each page, and object stores take one range in a request. | No |
| A section ordered by person, resident for the withdrawn | It is the only way to the floor: about 4,000 people and an estimated 0.5 GB to load. But it stores each call a second time, with an estimated 3 bytes where a Calls page has about 0.6, and `summarize` must transpose whole contigs, which its independent parts cannot. A steward who runs `summarize` gets the same effect without it. | No |
| Mask all pages in the background | 47 GB from the sites after each withdrawal, and 20 times that for a whole genome | No |

A masked page is what the summary would hold after the next `summarize`. The evaluator takes it with strata that lack the withdrawn people and without a group, so it has no rule of its own, and
gets every fast path of unmasked rows. Whatever needs people returns `NeedsDetail`, and the Calls pages answer. A variant uses only a cached masked page, because a miss would need two requests in place of one.

Rows also yield the withdrawn page of each Calls page, from the same pass. A withdrawn page is small enough for a probe, so a hot `count` needs no task for these datasets.

## Gains

| Change, by itself | Measure | Before | After |
| --- | --- | ---: | ---: |
| Masked pages, a miss | Evaluation of `records` in the 64 datasets; 3 to 4 ms without a mask | 82 ms | 29 ms |
| Masked pages, a hit | Bytes read | 15.5 MB | 0 |
| Withdrawn pages, a miss; a hit | The withdrawn people's part of a region's `count` | 5.2 ms | 2.7; 0.2 ms |
| | The same for half of a contig | 8.9 ms | 4; 0.25 ms |

## What failed

The test of each gap of a sparse set is the largest part of a miss. Four loops were timed, for a whole `records`:

| Loop | ms |
| --- | ---: |
| One byte at a time, in which the compiler made a branch on the end of a gap | 32 |
| The same without any branch | 37 |
| The ends of 64 bytes from a bit mask, so that no load waits for a length | 28 to 30 |
| **The existing `read_gaps`** | 29 |

The guess that mispredicted branches dominate was wrong. Most gaps of a set of missing calls have two bytes, so a loop over bytes does twice the work.

The first version declined a dataset with a stratum whose people had all withdrawn. That is common where each patient has a file, and `feature_pairs` therefore never took the path, which
only its metric showed. The condition was needless, and without it that test separates 35 pages.

## Costs

- A miss of `records` reads 7% more bytes, and a dataset's second request. The Counts pages of exomes are read ahead and cached like any others.
- A `count` with uncounted evidence or without a remaining carrier finds that only after its reads, and then reads the Calls pages again.
- The cache holds the withdrawn people's alleles apart from the others', as it held them inside the Calls pages before. They expire and are purged with the dataset's other pages.

## What stands in the way

The first read of each Calls page. At 1,000 queries/s, uniform `records` cover 1.2 genomes of `consortium` in 120 s, so by calculation about 40% of the masked bytes hit in such a run, and 20% at 400/s.
Only minutes of traffic, or a summarized withdrawal, remove the rest. A variant's miss does not fill the masked pages.

The edges of a count or a scan still read Dosages and Calls pages, about 9 of a scan's 11 MB. The withdrawn people's dosages can also be subtracted, so each edge could start at the nearer
checkpoint. That would halve its Calls pages, an estimated 20% of those bytes, and was not built.

## Tests

`masked_pages_give_the_answers_of_calls_pages` compares rows, baselines, lookups and counts with those from all remaining people, on 300 seeded models; 2,000 passed once.
`masked_pages_answer_without_a_read_until_the_next_withdrawal` shows the hits, and that a second withdrawal uses none of them.
