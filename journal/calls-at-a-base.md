# Calls at a base, and witnesses

**Problem.** Missing calls were special rows, and six rules decided which row overrode which. Each fix opened another case (absent-54, -55, -58,
-70, count-38, -39). A deletion was "absent" if only its anchor was called, a sole `0/.` gave "absent", and `pass_only` counted failing carriers as reference.

**Decision.** Every file writes into the callability that gVCFs already had. A line without an ALT is a call, and a missing call marks the
affected bases of its line. Within a column, missing wins; among files, called wins. A witness has a genotype at every affected base.

## Options

Only the chosen options were built and measured.

| Question | Option | Outcome |
| --- | --- | --- |
| Which bases decide counts? | The anchor, as in 0.3 | Rejected. A deletion does not affect it. |
| | The first affected base | Replaced. It counted a person who is missing at a later base as reference. |
| | The lowest count of any base | Rejected. "Missing at any base" is no function of per-base counts. |
| | Each person's calls, on demand | Rejected. Rows and hot blocks would need Calls pages or a second pass. |
| | Per-base counts with corrections | Chosen. A correction applies to the intervals that contain two given bases, so only people whose callability returns within 64 bases cost bytes. Blocks hold 64 bases after their end, so a shard reads into one more index window: 1.26 times the file in `large_files.rs`. |
| How do missing calls reach the builder? | A span for each person | Rejected. 32 bytes and two sorts for each missing call; a merged file has one for nearly every person on each line. |
| | Derived from rows when reading | Rejected. A row does not name its files, and the rule needs them. |
| | A span for each set, and a streaming sweep | Chosen. A Calls page refers to the row's set instead of storing it twice. |
| How is a witness found? | From bounds on the per-base counts; from each person only if the bounds do not decide | Chosen. It rarely needs a Calls page. |

Each key has a bit for whether tracks are under it, and extra keys mark the remaining bases. Other lookups need no read.

## Cost

These are release builds on a shared machine, for all changes since 0.3 together, with [call quality](call-quality.md). The new build also had a vector search
for zeros and low qualities in VCF text, which is not merged, so files with many samples and FORMAT fields cost more than shown. Without it and without LTO,
summarizing `peak` and `wide` took 3.2 and 3.3 times the CPU of 0.3.

| `summarize`, median of 3 runs on one thread | CPU against 0.3 | Size against 0.3 |
| --- | --- | --- |
| 1000 Genomes, only GT | 1.17 | 1.01 |
| A cohort of `hospitals`, only GT | 1.73 | 1.05 |
| Its gVCFs, VCFs and exomes, with qualities | 1.38 to 1.77 | 1.41 to 1.92 |
| One joint file of `peak`, with qualities | 1.54 | 1.92 |
| `wide` | 1.23 | 2.52 |

The targets with qualities were 1.5 and 2.

| `bench --scenario quiet --rate 200 --duration-s 15`, one run from cold caches | Worker CPU ms a query in 0.3 | Now |
| --- | --- | --- |
| `hospitals` at scale 0.25, from summaries | 0.70 | 0.92 |
| `peak` at scale 0.03, from source files | 17.4 | 36.7 |

A profile of the second has no single cause. Inflating takes about 1.25 times as long, classifying genotypes 2.2 times, and the search for calls without reads in BCF
is its fourth function. The next step is to count the records that a small query decodes around its target.

## Limits

- Counts use the first 64 affected bases.
- A missing call on a structural variant's line marks no bases, and a structural witness needs only POS. An exome caller never covers a whole deletion.
- A dataset is partly covered for missing bases only if it has no hit, because totals answer a hit without its pages.
- A witness is a person, not one of their files. A silent shard would otherwise override a missing call in another.
- In a multi-sample file with blocks, `./.` can mean that an earlier block continues (VCF 4.5), so it overrides nothing.
- A single position follows the rule for regions. It no longer needs a called person because another dataset is uncalled there.
- Only `AC_*` stands for a missing AC. An annotation such as `gnomAD_AC=0` must not hide a variant.
- INFO/CN=1 on a sole `<CNV>` stays a variant: before VCF 4.4, it is a deletion.

## Wrong guesses

Missing first overrode called across all columns of a file. The model then disagreed with file summaries, which resolve each column by itself,
for a person with two columns. Such columns now count like files.

The bounds for a witness took equal counts at two bases for the same people. The haplotype oracle found it once each person had their own callability.

The entries of a list shared one result unless a row lay between them, although a line without an ALT changes the counts too.
