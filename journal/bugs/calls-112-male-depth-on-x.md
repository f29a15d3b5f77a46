# `calls: high_quality` ignored the sex on X

**Found by** an independent tester of 0.4. GATK writes males as diploid. A male's `1/1` or `0/0` with DP 8 was hidden, although `sex_column` makes it haploid.

**Cause.** Quality is judged when a file is decoded or summarized, from the ploidy of GT. The sex comes from the sheet, later, and can change without a new summary.

**The first fix** gave every homozygous call on X the haploid depth. A female's call then passed with DP 5 to 9, and so did anybody's in the pseudoautosomal regions without a reference.

**Fix.** The decoder judges a call as it is written, and adds a fact if it would pass as haploid. Blocks are built for a third filter, in which such calls pass, and a summary stores those pages
where they differ. `HaploidPeople::join_blocks` takes the males from them and everybody else from the strict ones, for files and both kinds of summary. The fact alone corrects `low_quality_carrier_count` without `calls`.
The pseudoautosomal regions are those that give the ploidy, so the decoder no longer knows them. A person of unknown sex is judged as written, as in 0.4.

| Other design | Why not |
| --- | --- |
| Give the decoder the sexes | It is exact for plain files, but a summary is written without the sheet, so the two would answer differently. |
| Store such a call as haploid, and hide a female's haploid call | A person of unknown sex would lose an allele. |
| One section with a flag in each callability | The lowest callability over several bases, and the highest among a person's files, need both values and not a flag. |
| Evaluate males and others as two datasets | Every kind of answer would need a merge of disjoint people, with composites and witnesses. |

**Cost.** Only on X and Y, and only where such a call exists. A summary has one more set of Calls pages there, and 0.4 refuses it. A query with `calls` and `sex_column` reads both sets, or builds both from
files, and then caches no rows of a shard. An indel whose anchor is the last base of a pseudoautosomal region is judged as diploid, except in files' summaries, which judge each base.

**Test.** `tests/counts/test_haploid_quality.py`: one table of calls, and whole results against files in which those depths are replaced by sex. Also `test_pseudoautosomal_call_needs_the_diploid_depth`, which now has a sheet.
