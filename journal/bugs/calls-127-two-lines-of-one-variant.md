# Two lines of one variant are one allele

**Found by** an independent tester of 0.5. A person's lines that normalize to one variant are merged by their highest dosage. With `1|0` and `0|1`, `min_dosage` 2 was "absent".
With two deletions of one unit on one haplotype of a repeat, the deletion of two units was "absent".

**Fix, in trans.** The merged call keeps a bit for each haplotype. With both, it may have two copies, as `./1` may, so such a miss is inconclusive. The count stays 1, because two files can be phased independently.

**Fix, in cis.** Where the lines of one file are merged, `RepeatedLines` adds a possible row over the indel's repeat, with each column that has the indel on two lines that no phase puts in trans.
Keys, hot blocks, masks, groups and files' summaries already handle possible rows, so no evaluator changed. It also covers two unphased lines under `min_dosage` 2, which can be a homozygote.

| Other design | Why not |
| --- | --- |
| A fact on a call that is merged from several lines of one file | The search of composites would need the allele twice, and the clusters of keys and of hot blocks, which have no facts, would have to show it. |
| The decoder adds a possible interval | It sees one record at a time. Ranges and pieces end anywhere, so files and summaries would differ. |
| Only lines with different written positions | The first plan, because it spares duplicate lines. But `bcftools norm` moves both deletions to one position, so that is the likelier form of the bug. |
| A row for the indel of two units | The lines can also be duplicates, and with a third indel they form other lengths. |

**Cost.** Beside a person's duplicate lines of an indel in a repeat, a miss of another short indel in that repeat is inconclusive. SNVs, indels with one placement, lines in two files and lines in trans change no verdict.
The case `indel-left-alignment` has expected this wrong "absent" since 0.2. It now expects no verdict there, and "absent" for two units beside one line.
A summary of 0.4 lacks the row until it is written again.

**Test.** `test_variant_on_both_haplotypes_may_have_two_copies`. `tests/variants/test_repeated_lines.py` has files, both kinds of summary, an update, hot blocks, `people`, `pass_only` and a withdrawal.
