# From an index to byte ranges

## Problem

Every uncached query pays for each byte that the index makes it fetch, and a range that is too narrow gives a wrong
"absent". TBI and CSI give neither an upper bound nor the size of a range's last block, and one kind of CSI has
`loffset` values that are not lower bounds.

## Bounds

Both formats are reduced to two step functions from windows to offsets, and every chunk is clamped to them.

- **Lower bound:** the running maximum of the linear index or of `loffset`.
- **Upper bound:** the first chunk of any bin that starts after the query. Records are sorted by POS, so nothing from
  there on can overlap.

A wrong idea: to use the next entry of the linear index as an upper bound when it differs from the previous entry. The
record that it points to can start in any earlier window, so it bounds nothing.

## Whether to trust `loffset`

| Option | Cost |
| --- | --- |
| Always | Misses deletions with an index whose `loffset` is the first record assigned to the bin. |
| Never | A point query reads every earlier chunk of every ancestor bin, each a separate request. |
| After a scan of the file | Registration then costs as much as the file is large. |
| **If the index shows it** | None, for the indexes of htslib. |

A writer that stores the first *assigned* record can never store an offset before all records of the bin and its
descendants. One that stores the first *overlapping* record does so as soon as a record crosses into a bin. One such
value anywhere in the index is the evidence. Without it, the ancestors' chunks are all read; an htslib index then has few
records that cross bins. A test rewrites the `loffset` values of an index and requires the wider ranges.

## The last block

The safe end of a range is the next offset that the index names, or 64 KiB past the last block's start. In a file of a
few hundred samples the next offset is a whole window away, so a point query fetched over twice its window.

Measured on the `peak` files, 50 positions of chr1 at each of the 40 sites, with a right margin of 1,000 bases:

| End of the read | Bytes for one position, all sites | Largest site | Second reads in 2,000 |
| --- | --- | --- | --- |
| Safe bound (`worker.estimates_last_block=false`) | 1,895,000 | 154,800 | 0 |
| 16 KiB for VCF and 32 KiB for BCF, then the safe bound if that was short | 1,547,000 | 123,800 | 0 |
| One 16 kb window, for comparison | 840,000 | 87,900 | |

Decoding stops at the first record past the query, so the last block is often not needed at all. Two options were not
built. Pinning the largest block size seen at registration adds state to the catalog for a few kB more. Interpolating the
position within its window saves an estimated tenth of a window once the slack is wide enough for a p99 over 40 sites,
because such a window holds only about 20 records.

A wrong guess: that small bins merged into their parents would make a CSI point query decode up to 1 Mb. On these files
it decodes 18 to 132 records in the GT-only files, against 15 to 62 with TBI, and all 40 sites together take 6 to 8 ms.
A finer index learned from earlier reads was therefore not built.
