# Regions use certain and possible intervals

## Problem

A region selected a variant by its left-aligned span, so it lacked an indel written inside it (absent-34). Mates, junctions and tandem copies had three
separate searches in the worker, with limits of 20,000 bases, 256 mates and 2 MiB that changed verdicts (absent-68, count-31). CIPOS, CPX_INTERVALS, `*`
and `<NON_REF>` had none.

## Certain intervals

| Option | Result |
| --- | --- |
| Read a left margin, and shift each indel at query time | Rejected: the reference cannot bound an insertion's shift, so every region would read 1,000 more bases of pages. |
| Store the extension in the row, and repeat the row in each page that it reaches | Chosen: one or two bytes for an indel, and no further read of a summary. |

Reads of files extend left by the file's longest extension, which costs a shard one more bin of the index. That was not measured.

## Possible intervals

The decoder turns each into a row without copies, which lists only the people who may have the variant. Masks, keys and summary updates then apply
unchanged, and no total can count it. Junction rows had marked carriers as uncalled beside reference calls, which a merge of two lines could erase.

A long interval's row stays at its record. `summarize` copies those rows into a table for each contig. For files the catalog may hold no people, so it has
links to the records. Above 250,000 links, neighbors are joined: a query then reads more, where it used to assume a carrier.

## Departures from the first form of the rule

- An SVLEN that ends one base after END does not move the end. Some callers count POS, and their rows would no longer match the END in their files.
- A structural variant must be related to a junction, not only overlap it. A possible 50 Mb deletion would otherwise count for more than a certain one.
- `*` stands for a short deletion. Otherwise a joint file would make most searches for structural variants inconclusive.
- The frequency of a possible interval is a lower bound, over all people, so it can only add inconclusive answers.

- A sites-only file covers an indel only at its left-aligned span, because its coverage alone makes a miss absent.

## Summary 4

Its rows have no extension, so a region that overlaps only an indel's repeat lacked their carriers. Naming the dataset as uncounted in every region would
have taken it out of all frequencies. The reader computes the extension instead, and a region also reads the repeat before its start.
