# Summarizing a dataset of many files

## Problem

A lab keeps a VCF or a gVCF for each patient. At 4,000 files a variant cost 4,000 reads, and 3 queries/s completed. One summary must
replace them, be built in bounded memory and descriptors, and be updated every week without reading the old files.

## The merge

| Option | Why not, or why |
| --- | --- |
| A k-way merge of open files, as `bcftools merge` does | It needs a descriptor and a buffer for each file, or several passes. A line's meaning also depends on facts of the whole file (blocks, genotypes, structural calls), which are known only at its end. Not built. |
| Reading each interval from every file through its index | An exome's 24 contigs can share one BGZF block, which would be inflated for each interval. Not built. |
| Summaries as the intermediate format | Each pass would encode pages, dosages and tracks. Not built. |
| **Sorted runs in small chunks, then one merge for each interval** | Each file is opened once, and both phases are parallel. Chosen. |

- A run holds a batch of up to 64 MB of files, so the key of a common variant is stored once for many files.
- Entries name a file and a column, not a person. A file that turns out to be a gVCF, to have no genotypes or to be invalid is read
  again under a new number, or not at all, and the merge ignores the old number. Nothing is rolled back.
- Long spans have their own chunks. Otherwise one long reference block would make every part under it decode its whole chunk.
- A run gets its name after its fsync, and holds the fingerprints of its files. Resuming needs no journal.
- The limit: each part reads one 8 kB chunk of every run that overlaps it. Beyond about 1,000 runs (1,000 genomes), that waste exceeds
  the part's 8 MB, and an intermediate pass would pay. It is not built, and that size was not measured.

## Updates

The previous version's Calls pages are one more input. They have merged the files of one person, so files that share a person are
kept or read together. Keeping each file's calls apart would have made every masked query merge them.

Gaps need each file's record positions, which cannot be subtracted from a union. By estimate, storing an exome's clusters would take
7% of its size, more than the whole summary. Only dense files keep theirs; for the others, the merge derives them from the kept rows.

## Speed

These profiles are from a machine with a load average of 70 to 120 on 32 cores, without LTO, so only shares and ratios mean much.

| Step | Genome VCFs, million records for each CPU second |
| --- | --- |
| First version | 0.70 on 8 threads, 0.92 on one. 39% of the CPU time was in the kernel. |
| The reference's pages kept at two bits a base | 1.24 on 2 threads. `get_base` was still 18% of the samples. |
| REF compared for one record in 17, after the first 64 of a range; one copy less of each line | Not measured alone. |

The wrong guess was that sorting would dominate: it was 2-6%. The reference was read through one 2 kB page for each thread, which
suits a cohort's dense records. One person's records are a kilobase apart, so nearly every second record made a system call, on a
descriptor that all threads shared. `mmap` would have needed `unsafe`, and would fault on a replaced file.

What remains is flat: no function has over 6%. The decoder is built for wide records, and pays its bitmaps and sets for one sample.
For files of 650 records, parsing the index takes about a tenth.

## The oracle and the profile

The `hospitals` oracle was written from the rules and the generator's model. Where the rules are silent (a variant is covered if any
base of its span is), it follows the evaluator. Its first run on 50,280 files agreed with the service on 1,505 answers and 224,909 rows.

That run's profile showed the coordinator searching the targets of 30 exome datasets for every merged row. A baseline is now reused
until the next edge of a target or a track.
Its gain was not measured alone.

## Misses

`docs/performance/hospitals.md` has the figures. The queries meet their targets, and summarizing does not.

- **Rate.** 1.0 to 1.8 million records/s against 2 and 4.5. A reference block passes through the whole decoder, with its FORMAT fields,
  and its span is sorted three times: into a run, by person, and by position. A decoder for one sample is the next step.
- **Scaling.** The runs on 16 threads last 1 to 2.5 s and shared the machine with three other measurements. Numbering people and
  writing pages are serial. The shares of these causes were not separated.
- **Updates.** 14% of the first run's wall time, but 8% of its CPU time: an update keeps only four of eight threads busy.
- **Size.** The generated files have about 14 compressed bytes a record and the summary about 0.8. The generated gVCFs have
  6,500 records in each Mb. The size was not broken down by section.
