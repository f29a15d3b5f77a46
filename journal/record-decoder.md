# Decoding records in pieces, and merging them by sample

## Problem

One index window of 75,000 samples is hundreds of MB and has no safe split point inside. It must be decoded on many
cores in bounded memory. One variant can be on several lines of several files, and each sample must count once.

## Pieces

| Option | Against |
| --- | --- |
| Each piece reads past its end to finish its last record | The first record's blocks are inflated twice, 1 MB on average, and a piece cannot start before its successor has arrived. |
| Inflate in parallel, frame BCF sequentially | Every block is inflated, although in a wide file most hold no GT, and the decoded bytes pass through memory. |
| **A piece decodes the records wholly inside it; an assembler joins one piece's tail to the next one's head** | One record for each piece is scanned sequentially. |

Only the last was built. BCF has no delimiter, so a piece *guesses* its first record from the contig number, the sample
count and the ID's type. The guess counts only if the previous tail and this head are exactly whole records; otherwise the
assembler decodes the piece again from the tail. A wrong guess therefore costs time and never a record. A test fills a
FORMAT field with values that look like a record start.

Within a piece, BCF blocks are inflated on demand. ISIZE says how much a block holds, so one with neither a record start
nor GT is skipped. [decode-speed.md](decode-speed.md) has the gain.

## Genotypes

Counts alone cannot be merged across lines, and a dosage for every sample is 75 kB a record. A record is stored as its
differences from `0/0`: five sets of samples (heterozygous, homozygous, hemizygous, uncalled, one called allele), each a
list or a bitmap, and a list of all other calls. The counts of a line are the sizes of the sets. Only a variant on several
lines is expanded by sample, and not even then if the files' sample numbers are disjoint ranges.

Merging by maximum is idempotent, so a record that two ranges both hold does no harm.

A mistake: a query for a symbolic ALT first merged all its ends by highest dosage, and our naive reader agreed with it. A
real file with `<DUP>,<DUP>`, two lengths and the call `1|2` showed the count disagreeing with the sum of its rows. The
ends are different variants, so their alleles add.

## Segments

A cached segment is groups of 64 varint rows, each group with its encoded carrier sets and their union. A count decodes
the two groups at its edges and unites one bitmap for each group between them. The rows are the bytes that go on the wire.

On chr21 of a `peak` file with 7,499 samples and 30,023 variants, on a shared machine:

| Quantity | Value |
| --- | --- |
| Source | 5.5 MB |
| Records before merging | 7.5 MB |
| Segment | 1.7 MB, of which the rows are 0.25 MB (8.5 bytes each) |
| Count of a 50 kb region | 5.5 us |
| Lookup | 1.0 us |

## Duplicate ALTs

Merging lines of one variant takes a pass over all samples for each line. With one record of 75,000 samples, `summarize` (dev build) took:

| ALTs | CPU time | Peak memory | With the limit of 1,000 duplicates |
| --- | --- | --- | --- |
| 65,535 distinct | 0.4 s | 53 MB | Unchanged |
| 1,000 equal | 0.6 s | 28 MB | Unchanged |
| 65,535 equal, in a file of 200 kB | 21 s | 49 MB | An error in 0.05 s |
| 32,767 pairs | 18 s | 51 MB | An error in 0.05 s |

Sharing the pass between the ALTs of one record would fix the third row but not the fourth, so the limit was chosen.
