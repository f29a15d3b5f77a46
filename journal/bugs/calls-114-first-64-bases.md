# Counts used only the first 64 affected bases

**Found by** an independent tester of 0.4. Nine gVCFs without reads in bases 81 to 120 of (CAG)40 were *called* for a deletion of one unit, so its
frequency was 0.05 instead of 0.5. The verdict was right, because a witness is tested at every base.

**Cause.** Tracks hold numbers of people, with corrections that give the lowest callability over any 64 bases. A block holds them for 64 bases past its end.
A dataset must also count a variant that only another dataset lists, so it cannot wait for its own row.

**Fix.** Only an indel in a tandem repeat has a longer interval, and all short deletions of one repeat have the same, as have its insertions. So the reference
names every interval that can be asked. Where somebody's callability falls after the 64th base of one, the builder writes *repeat rows* with those people, once with each
callability, and counts its own indels there over all bases. Their difference corrects the baseline.

They are ordinary rows with an ALT that no count includes. Groups, masks, the division by sex, resident counts and the merge of files' summaries therefore needed no code.
A summary of 0.4 has neither the rows nor the longer classes, so it stays consistent, and gets both with its next version, if that has `--reference`. An update without a reference takes the repeats from the previous rows.

| Other design | Why not |
| --- | --- |
| A bound of 126, the most that the format allows. It was built and taken back. | It only moves the limit, and makes every summary of gVCFs 6 to 8% larger. With a summary that was written with 64, one person gave 2 missing and -1 called. |
| The worker corrects each long repeat of a region from Calls pages | It needs no format, but every list of rows would read a Calls page for each such repeat, in a second round trip. |
| The coordinator looks up the long indels after the merge | Waiting queries, spilled rows and hot blocks would each need a second phase. |
| The lowest count over consecutive windows | It is not exact where different people lack different parts. |

**Cost.** A builder tests the 63 bases before each position where a callability can fall, with 49 shifts of one word. Queries of a dataset's summary read nothing more.
Each repeat with such a person adds up to four rows, and about 80 bytes of resident keys. The generated data has no long repeats, so their number in real genomes is not measured.
0.4 refuses a summary with such rows, which it would count wrongly.

**What remains.** A substitution of 65 to 999 bases is counted at its first 64, and a structural variant of that size at its POS. An indel in a perfect repeat of over 10 kb is counted at its first 64 too: without that bound, a test whose reference is 156 Mb of `A` timed out. The manual states these, and they were left for these reasons:

- No verdict depends on them. A witness is tested at every base, which `test_verdict_needs_every_base_where_counts_use_the_first` shows for a substitution of 200 bases and a repeat of 12 kb.
- Carriers and alleles come from the variant's own lines, so only the division of the others into called and missing depends on the bases.
- A normalized substitution changes its first base, so a person with a reference call at the first 64 does not carry it, and belongs in the denominator. An indel in a repeat is different, because it can be written at any unit.
- For a repeat of over 10 kb the denominator can be too high. It must be perfect, with a unit of under 50 bases, and no short read could call an indel in it. Whether a human reference has one was not measured.

An update of one shard of a
summary reads the 1,000 bases around it, so a longer repeat across that edge needs `--rebuild`.

**Test.** `tests/counts/test_long_repeats.py` compares lookups, lists, rows, groups and hot blocks with a model of each base, on files, both kinds of summary and resident counts,
before and after a withdrawal. `finder_lists_the_indels_of_each_long_repeat` compares the repeats with every left-aligned indel.
