# Wide files, and many files

## One variant in 75,000 samples

`benchmarks/wide_file.py` counts the carriers of random variants in a VCF of 1.2 GB with GT:AD:DP:GQ:PL. fedvar and bcftools
1.16 read the same site (30 ms median, 150 ms p99, no bandwidth limit), and every answer is compared. The machine was shared,
at a load of 50 to 65 on 32 cores. Means of 6 variants:

| Reader | s | CPU s | Reads | Bytes |
| --- | ---: | ---: | ---: | ---: |
| bcftools, stock TBI | 5.82 | 5.7 | 6.7 | 337,423,183 |
| bcftools, stock TBI, 8 threads | 4.78 | 8.1 | 7.0 | 339,345,572 |
| fedvar, stock TBI, read-ahead at full depth | 0.82 | 1.9 | 418 | 437,318,562 |
| fedvar, stock TBI, predicted end | 0.77 | 2.3 | 361 | 378,042,742 |
| bcftools, CSI with `min_shift` 6 | 0.51 | 0.20 | 9.2 | 14,556,382 |
| fedvar, the same CSI | 0.105 | 0.02 | 3.5 | 2,839,688 |
| fedvar, summary | 0.062 | 0.003 | 2.0 | 4,863 |

A summary reads 78,000 times fewer bytes than the stock index.

- **No search inside a window.** Positions ascend, so bisection could find the target in a few reads. But any earlier record
  can be a long one that contains the variant, so every record start from the window's beginning must be seen.
- **Predicted end.** With 96 MB in flight, the read ran that far past the target. Read-ahead is now limited by extrapolating
  bytes per base from the records so far: 14% fewer bytes.
- **The right margin.** With a fine CSI, fedvar first read 42.6 MB, three times what bcftools reads. 1,000 bases of margin are
  30 MB here. Only `overlapping_variant_count` of an absent variant needs them, so they are now a second step: 2.8 MB for a
  variant that is present. An absent one still reads the margin.

### From 7.5 to 9.3 times bcftools

The decoding floor is 2.3 core-seconds on one worker's 8 threads, or 0.29 s.

| Step | Seconds with the site's latency | Without latency |
| --- | ---: | ---: |
| As above | 0.77 | 0.64 |
| 32 decoding threads instead of 8 (not kept) | 0.74 | |
| Copy only the block that crosses a chunk boundary, and read each chunk in its own task | 0.73 | 0.44 |
| 192 MB in flight instead of 96 MB | **0.62** | **0.31** |
| bcftools, alternated with that last step | 5.77 | 4.66 |
| Ratio | **9.3** | **14.9** |

The first guess was too few threads. But the time barely moved with 32 threads or without latency, which pointed to serial
work: one task copied every byte twice. What remains with latency is the slowest of about 190 reads in flight, two or three
times in a row, because pieces are joined in order. The load on the machine fell from about 50 to 30 during these runs.

## 150,000 files

A task finds its files in an implicit interval tree, and loads only their indexes. A sorted list with a running maximum was
simpler, but one file that spans a contig would make every query walk it.

`benchmarks/many_files.py`, one run at a load above 70, site without latency, `cache_ttl_s` 0, 1,000 queries each:

| Files | Registration | Point query p50 | p99 | Whole contig |
| ---: | ---: | ---: | ---: | ---: |
| 1,500 | 0.6 s | 9.9 ms | 26 ms | 0.2 s |
| 15,000 | 4.4 s | 9.9 ms | 28 ms | 1.6 s |
| 150,000 | 18.3 s | 10.6 ms | 28 ms | 5.4 s |

## On an idle machine

The same code took 0.44 s for a variant once the machine was idle, so most of the miss above was other load. Starting the read-ahead at the index's interpolated offset, instead of at 24 chunks,
gave 0.447 against 0.440 s over 12 variants, and was not kept.
