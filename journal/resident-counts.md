# Resident counts

## Problem

With resident keys, an absent variant needs no read, but a common one reads a Counts page of each dataset that lists it. At 300 sites
the slowest of those reads is the latency, and one site that is down makes the answer partial.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| The form in memory | A new bit-packed column beside the keys (1 to 1.8 bytes a variant, by the design); pages as stored (about 11); **each stored page in a zstd frame** | About 3 bytes a variant on `consortium`. The evaluation is the one for a page that was read, so there is no second decoder to keep correct. The price is memory, and inflating 4 KiB a lookup. |
| The unit of storage | A cache entry for each page, as keys had; **segments of 48 KiB that belong to their dataset** | An entry for each page costs a table entry for about 1 kB of content. A pause or a removal now frees one dataset's table, and visits no other. |
| What does not fit | Eviction by use; **fixed priorities** | First keys, first counts, second keys, second counts. Under uniform lookups eviction only adds reads. What is missing is read. |
| Who permits it | A worker option; **a setting of the site** | Counts of rare variants in the service's memory are a member's decision. |
| Withdrawals that are not yet summarized | Subtract at load; **no resident counts for that dataset** | The correction needs the carriers. Such a dataset reads as before until its summary is updated. |

Resident data answers under the same confirmation as any cached page, so the barriers for a pause, a removal and a withdrawal needed no new
code. The conformance path `resident_counts` runs every case from it, and the history checker's sites use it.

An idle dataset used to poll. It now wakes twice in its site's TTL to confirm, and every 10 s to check for free memory.

## Measured

`consortium` at scale 0.25 with 8 GiB of cache on four workers, about 1,800 of its datasets registered, on a busy machine:

| | |
| --- | ---: |
| Keys, both copies | 1.18 GB |
| Counts, the first copy and part of the second | 4.79 GB |
| Requested from the sites | 8.49 GB |
| The largest site's share of the resident bytes | 41% |
| zstd's share of the CPU while loading | 7% |

## Failures

- With larger segments, `keys_that_do_not_fit_are_read` failed: a small cache is filled in whole segments.
- Three workers were full while the fourth had 13% free, because the largest site had three readers like every other
  ([memory by range](memory-by-range.md)).

## Replaced

Lookups in Counts pages read carriers far more often than they had to: at [full size](consortium.md#full-size) half of the answered queries needed a read.
[KeyCounts pages](key-pages.md) replaced the zstd frames and the segments.
