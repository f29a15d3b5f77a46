# Resident keys

## Problem

A rare variant is listed at one or two of 40 sites, and yet its query reads a page at each. A list of 10,000 variants is 400,000 reads.
40 datasets of 390 million variants have 15.6 billion keys, so a key can take little more than a byte.

## Decisions

- **Exact keys, not a Bloom filter.** "Absent" also needs the overlapping and the related variants, which a filter over whole variants cannot
  list. A filter with 1% false positives needs 9.6 bits a key, and would answer no `exists` with a hit.
- **Pages stay as they are stored.** Loading is a copy, and a lookup decodes one chunk of 256 keys. The Rice width comes from the chunk's median
  distance, because the few long distances of an exome would dominate a mean.
- **Each reader loads only its own runs,** by the hash with which coordinators place small queries. A hedged task or a dead reader's share reads
  pages until the keys have moved.
- **Keys are cache entries** with a partition of their own, so purges, pauses and `cache_ttl_s` needed no new code. The partition is filled
  and never evicts: under uniform lookups, eviction would only add reads.

## Size

Bytes for each variant in the output of `fedvar summarize` at `4db4ea3`. None of these inputs repeats.

| File | People | Variants | Keys | Counts | Calls |
| --- | ---: | ---: | ---: | ---: | ---: |
| `synth --profile wide --scale 0.5`, a variant in 8 bases | 75,000 | 2,508 | 1.44 | 10.7 | 196 |
| `site06` of `synth --profile peak --scale 0.1` | 751 | 42,039 | 2.39 | 10.9 | 42 |
| Genome in a Bottle's HG002 v4.2.1, chr20 | 1 | 86,904 | 2.21 | 6.0 | 10 |

By calculation, 15.6 billion keys of 1.44 bytes are 22 GB, so a federation of that density needs about 34 GiB of cache to hold all of them.
