# Variants from memory, without carriers

## Problem

Resident keys were meant to decide every absent variant. After the evidence rules they decided few, for two reasons:

- "Absent" needs a witness, which needs the tracks of the base. So a miss read a Counts page wherever a dataset had a missing call or a reference block nearby.
- Two nearby variants can form a composite that is related to the queried one. A key had only a mark that it is in some cluster, and a lookup beside a
  marked key read the Calls page. Lookups in Counts pages did not even use the marks.

A query waits for its slowest dataset, so one read in 40 sites gave `exists` a p99 of 111 ms. With resident counts, `consortium` needed 79 reads a query.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Composites | A mark for each key (as before); the related variants of each cluster, computed by `summarize`; **the clusters that somebody carries** | Nearly every key of a large cohort has a marked neighbor, so marks decide nothing. Related variants are unbounded in a repeat, and would freeze the rule in the format. A cluster is its interval and a mask of its members' positions. The lookup applies the evaluator's own rule to it, and reads carriers only if it can be related. A pair of SNVs, which is most of them, takes one byte. |
| Witnesses under `resident: keys` | The tracks; **runs of bases at which a stratum has a witness** | Tracks are denominators, which that setting does not permit. The runs answer `exists`. A `count` reads a page only where there are tracks. |
| Counts in memory | Counts pages in zstd frames (as before); a bit-packed column for each count; **an offset for each key into the page's dictionary of classes** | A frame had to be inflated and scanned for each dataset of each query. Columns cannot hold strata, ploidies and filters without a second evaluator. The dictionary holds rows as Counts pages encode them, so the evaluator is the same. |
| Tracks in memory | All steps; **the steps that the rows do not predict** | In a joint call set each missing call is a step at its own row. A wrong prediction costs bytes, and never changes a track. |
| Keys | Byte-aligned or Elias-Fano, with random access; a dictionary of shapes; **Rice codes in chunks of 64** instead of 256 | The first cost an estimated half a byte more for each of billions of keys. The scan of half a chunk costs about as much as its cache misses. |
| The unit in memory | Segments of 48 KiB; **pages as they are stored** | Loading is a copy, and a peer's copy is verified by the page's checksum. |

`search_keys` is one synchronous function. It returns the answer, or a narrower lookup for the pages. Its test compares it with the evaluator on random
blocks, and the conformance paths `resident_keys` and `resident_counts` run every case through it. Regions unpack a block from the same two pages.

The Keys of summaries 3 and 4 lack clusters and witnesses, so they are not loaded. Such a dataset is read until it is summarized again.

## Measured

| | Before | After |
| --- | ---: | ---: |
| Bytes a variant on `full --scale 0.05` (290 million), keys | 1.7, from the 20 GB of the full size | 3.0 |
| The same, counts | | 3.8 |
| Two copies on `consortium --scale 0.25`, keys | | 1.5 GB |
| The same with counts | | 7.9 GB |
| Reads of 6,089 uniform variants with resident counts, on `full` and on 30 sites of `consortium` | | 0 and 0 |
| `exists` p99 at peak load on `full`, idle machine, at `fbe40fb6`, which also has the probes | 111 ms | 13 ms |

- **The price is memory.** Two copies of the keys of `full` no longer fit its 32 GiB. The first copy does, and about 40% of the second, so the loss of a worker costs reads.
- **Clusters still need some carriers.** Of 22,416 variants on `consortium`, 70% of them in hot genes, 100 needed a read, for a cluster or for a dataset that had just been replaced. Such a query is partial if that site is down.
- **A probe** took roughly 1 µs a dataset by the profile of a busy machine, against a target of well under that. Most of it is cache misses: a quarter in a binary search, probably of the
  dataset's footprint, a fifth in reaching the dataset, and about a third in the keys.
- **Unpacking a block** for a region was 5.2 times the cost of packing its rows afterwards, when it kept every step in one sorted vector. With a window of 128 positions for each
  track it is 4.2 times. The guess had been a half. The rest is spread over decoding the classes twice, and encoding tracks that the coordinator decodes again. A real gain needs rows
  and tracks to go from the pages into the answer without a block, or an answer that carries only the residual steps.
