# One block and one evaluator

## Problem

Counts were accumulated in eight places, and each knew only the lines that it read. With one VCF for each of 93 patients, two
carriers gave a frequency of 100%. A correct denominator needs every person's coverage and gVCF callability. Computing it for each
person costs 75,000 steps a row, where a joint-called file needed a few population counts.

## Decisions

- **Histograms, not people.** People whose files cover the same things form a stratum, and a row holds the number of people with each
  call and callability in each stratum. Every count is linear in those numbers, so one function derives all fields. A joint-called
  dataset has one stratum and two to five classes a row.
- **Coverage is applied at evaluation.** A dataset's targets and declared types are not in the blocks, so changing them needs no new
  summary.
- **Rows travel as differences from a baseline.** A merged row needs the unlisted people of every dataset that does not list it. Asking
  those datasets would be a second round trip. Each task instead sends its coverage and tracks once, and the coordinator adds them. Only
  a row that starts over 64 bases before its region, in a dataset with reference blocks, needs a second round.
- **Callability is inside the Calls pages.** In a section of its own, a masked lookup would be two reads. A page starts with everybody's
  callability, so its size grows with the number of people.
- **Dosage vectors replace the tree of carrier sets.** The difference of two vectors gives a region's carriers and alleles under any mask.
  A union of sets gives no allele count under a mask.
- **Saturated intervals.** In a few kb everybody carries something. The first version recorded that for whole Counts pages of about 11 kb,
  so most short regions still read carrier sets. The page index now holds intervals with exact positions.
- **Old summaries become lines.** Their counts are decoded into calls that add up to them. Where none do, the source file is read.

## What the property test found

It compares mixed VCF, gVCF and multi-sample datasets with a model that loops over people. Two of our designs failed it:

- One callability for each person was wrong when two gVCFs of that person cover different variant types. There are now two levels.
- Dosages of several symbolic ALTs add up only within a record. We first identified the record by a short hash, which collided. A call now
  stores the copies of its sibling ALTs, which is exact up to a ploidy of 3.

A person with more than eight distinct file profiles on one contig shares one off-target bit among the later ones.

## Removed

Commit `8b0b9a7` has the code of the writer of summary versions 1 and 2, of `parquet_comparison`, and of the heuristic
`worker.keeps_inner_windows`, for which no run showed a gain. The switches `worker.recent_miss_count`, `admits_hot_zones`,
`counts_pending_misses` and `shares_reads` are now constants at their defaults. The scans' network threads stay, because `scale-out.md`
shows their gain on small workers.

| The worker | `8b0b9a7` | `61d401e` |
| --- | --- | --- |
| Lines | 4,620 | 5,761, with sample sheets, dataset summaries and resident keys |
| Top-level files | 30 | 6 |
| Queues | 3 for decoding, 7 for memory | the same |
| Cache partitions | 3 | 4, with the keys |
| Switches | 25 | 21 |
