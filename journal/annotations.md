# Annotations, transcript HGVS and chains

## Libraries

| Need | Choice | Rejected |
| --- | --- | --- |
| GFF3 and GTF | noodles for lines, and our own graph of parents | The first, handwritten parser, which lost exons with several parents |
| Chains | The `chainfile` crate | |
| `c.` and `n.` positions | Our own mapping over the registered annotation | `hgvs` needs PostgreSQL and SeqRepo; `ferro-hgvs` has a very large dependency tree |

A GTF of 3.42 million lines and 1.27 GB registers in 11.9 s, with a peak of 548 MB at the coordinator (development build, load
average 45, one run).

## Refusals

A wrong position gives a confident "absent", so a variant is lifted only if one gapless block covers it and both references agree.
Regions and genes are not lifted: they cross gaps, and a part of a region cannot show absence.

`1-2Mb` can mean base 1 or 1 Mb as its start. It is read as 1 Mb to 2 Mb, and the answer shows the region.

## Irregular files

Generated spellings of one file (encodings, line ends, separators, extra rows) that give the original's result:

| Input | Same result |
| --- | --- |
| Two CSV lists, one TSV list | 48 of 59, 41 of 45, 46 of 57 |
| Text list, VCF list | 9 of 10, 19 of 22 |
| BED, GFF3, GTF | 9 of 10, 9 of 11, 8 of 10 |

The others were refused, or gave an error for the extra row. One was misread without a message, a GTF with bare CR line ends, and
now has a test.
