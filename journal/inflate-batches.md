# Inflating several blocks in one loop

## Problem

Inflation was 60% of a count on GT-only files and 75 to 95% on five-field files ([decode-speed.md](decode-speed.md)). A DEFLATE
token costs two dependent table lookups and often a mispredicted branch. BGZF blocks are independent, so one loop can overlap
several.

Times are microseconds for a 64 KiB block on one core of an AMD EPYC (Zen 5) at about 2.8 GHz. "Idle" and "busy" are the two
states of that shared machine. Hardware counters were not available.

## Roofline

| Blocks | Ratio | Tokens | Literals | libdeflate, idle |
| --- | --- | --- | --- | --- |
| GT-only VCF, 7,499 samples | 167 | 420 | 22% | 21 |
| GT-only VCF, 3,339 | 104 | 544 | 27% | 15 |
| GT-only VCF, 987 | 52 | 866 | 34% | 12 |
| GT-only BCF, 1,946 | 46 | 896 | 28% | 13 |
| chrX VCF, 7,499 | 12 | 3,648 | 18% | 20 |
| Five-field VCF, 830 | 6.3 | 5,816 | 34% | 34 |
| Five-field BCF, 751 | 2.4 | 19,608 | 65% | 117 |

The CRC32 takes 1.4 us, or 16 bytes a cycle. libdeflate 1.27 is built with `-O3` and selects BMI2 and 512-bit VPCLMULQDQ, so its
build had nothing to gain. A token without branches is about 25 instructions to decode and 15 to copy, or 8 cycles at the measured
5 a cycle. With the CRC and 0.7 us to write 64 KiB at 32 bytes a cycle, the limit is about 3.6 us for the GT-only VCF of 3,339 samples,
and 18 us for the five-field VCF. We reach 6.9 and, with libdeflate, 35.

## Decision

Blocks with a ratio of 24 or more are decoded in two passes. The first decodes up to eight blocks to tokens on four lanes, with
no branch on the kind of token. The second writes one block when it is needed. Both are safe Rust. libdeflate decodes the other blocks,
and every block that this decoder rejects or whose CRC32 differs.

| Inflation and CRC / libdeflate and CRC | Previous | Two passes, one lane | Four lanes, five runs |
| --- | --- | --- | --- |
| GT-only VCF, 7,499 | 0.30-0.31 | 0.38 | 0.24-0.34 |
| GT-only VCF, 3,339 | 0.49-0.52 | 0.61 | 0.39-0.43 |
| GT-only VCF, 987 | 0.90-0.97 | 1.05 | 0.65-0.70 |
| GT-only BCF, 5,710 | 0.42-0.48 | 0.50 | 0.32-0.38 |
| GT-only BCF, 1,946 | 0.96-1.02 | 1.04 | 0.69-0.74 |

The cost is about 300 kB for each decoding thread, and a range of one block inflates up to 1.25 times more slowly than before. The threshold
lies between the ratios 12, where the decoder loses, and 46. We had no file between them.

| Step, by itself | Result |
| --- | --- |
| Batches of 8 instead of 16 | Scans are equal, and point queries take 3 to 10% less. |
| Runs of one distance keep their pattern in a register, and periods 1, 2 and 4 share one path | The second pass falls from 6.3 to 3.6 on BCF, and by 10% on VCF. |
| Loading the pattern again for each token | 3.9 against 2.2 on the VCF of 3,339 samples |
| Finding the run's end with a vector comparison | 2.6 against 2.2 |
| 512-bit copies | No gain |
| Faster table construction: listing the used symbols from a bit mask; copying without `memcpy` | 0.13 us; nothing. Not kept. |

## Short matches: no gain

We expected twice libdeflate's speed on five-field files. Every form of the first pass stayed at 3.3 to 4 ns a token when idle, and
the second pass adds 1.5. A later design should reduce instructions, because a busy core has no idle slots to fill.

| Design | Five-field VCF | Five-field BCF |
| --- | --- | --- |
| libdeflate, idle | 34 | 117 |
| First pass with 48 instructions a token, 4 lanes | 33 | 160 |
| 26 instructions, with the extra bits added later in vectors | 20.5 | 80 |
| Two tokens for each load of the input, 5 lanes | 19 | 75 |
| AVX-512 gathers, 16 or 32 lanes | 22 | 82-85 |
| Second pass, portable | 8.5-10 | 25-29 |
| Second pass with offsets from an AVX-512 prefix sum | 8.6-10 | 24-30 |

| Both passes / libdeflate | Five-field VCF, idle; busy | Five-field BCF, idle; busy | 75,000 samples, idle; busy |
| --- | --- | --- | --- |
| The kept decoder, with larger tables and 32-byte copies | 0.86-0.92; 1.01-1.06 | 0.92-0.98; 1.02-1.14 | 0.91-0.96; 1.01-1.08 |
| + the second lookup decodes a second literal | 0.82-0.86; 0.97-1.06 | 0.80-0.82; 0.92-0.99 | 0.88-0.92; 1.02-1.16 |
| Decoding and copying in one loop, 2 to 4 lanes, busy | 1.09-1.32 | 1.14-1.22 | 1.15-1.24 |

The second row would probably meet the decoding targets on an idle machine. It is not used, because decoding matters when every core is busy,
and because decoding ahead made point queries on five-field VCF 1.45 times slower. On chrX it loses even when idle (23 against 21).
We suspect that its short distances make loads wait for recent stores, since removing the branch on overlap with `vpermb` gained under 15%.

Wrong guesses: that speculative store bypass was disabled (a loop of dependent loads and stores showed no effect), and that
gathers would help (one of 16 elements takes 4.5 to 7 ns even from one address). Stores to different cache lines do cost a cycle each.

Other libraries, through their Python bindings, in one run:

| | Five-field VCF | Five-field BCF | chrX |
| --- | --- | --- | --- |
| libdeflate | 53 | 137 | 14 |
| ISA-L 2.32 | 65 | 155 | 18 |
| zlib-ng 2.3 | 72 | 178 | 20 |

Not built: decoding one block from many speculative start positions. It needs the same gathers, and five-field blocks change
their codes within a block.
