# Inflating faster than libdeflate

A CPU with AVX-512 VBMI2 uses the decoder of the [last section](#a-token-size-at-every-bit-position) for every block of records. Other
CPUs use the batches that the first sections describe.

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

## A token size at every bit position

The five-field files still missed their targets, and every design above decoded one token at a time in each lane. This one has no
gathers and no second block. Each vector permutation is 64 table lookups, and Zen 5 runs two a cycle, even from a table of 128 bytes.
That is cheap enough to decode at every bit position, although only one in 11 to 14 starts a token.

| Pass | Work |
| --- | --- |
| Boundaries | For 64 positions, look up the size of the literal or length, and then of the distance after it. Compose these jumps to 2, 4, 8 and 16 tokens, and list the tokens from the known start. The next 64 bits wait for one permutation. |
| Tokens | Decode 32 tokens at once in 16-bit lanes, from the canonical code's limits by length. No large table is built. |
| Copies | Compress the tokens to one copy for each match or run of literals, and write 32 bytes for each. |

A size needs only a code's length and extra bits, and not its symbol. In samples of four files, at most 6 of the 128 prefixes of 7 bits
left the size open. So the first table has 7 bits, and the second has 8 subtables of 4 bits. What they leave open takes a slow path, 2.7
times in a five-field VCF block and 9.8 times in a BCF block. The ends of their 2.3 and 7.7 DEFLATE blocks are most of these.

The decoder's `unsafe` code is one vector load, one vector store, an empty `asm!`, and the call after feature detection. The CRC32
and ISIZE are checked as before, and libdeflate decides every block that it rejects.

### Roofline

Microseconds for a block at 2.7 GHz. The measured stages are the best that we saw in several runs.

| Stage | Limit | VCF, 830: limit; measured | BCF, 751: limit; measured |
| --- | --- | --- | --- |
| Boundaries | 20 permutations, or 10 cycles, for 64 bits | 4.8; 8.3 | 12.6; 18.8 |
| Tokens, and the list of copies | 125 vector operations, or 32 cycles, for 32 tokens | 2.1; 5.3 | 7.4; 16.5 |
| Writing | 1.5 cache lines a copy | 2.5; 4.8 | 6.0; 10.3 |
| Headers and tables | 7 cycles a code length, and about 600 a header | 0.9; 2.0 | 6.7; 10.3 |
| CRC32 | | 1.4 | 1.4 |
| Sum | | 11.7; 21.8 | 34; 57 |
| libdeflate | | 34 | 117 |

The rest is latency: a permutation takes 5 cycles and a comparison with a blend 7, so the scheduler fills before the ports do.

### Steps

| Step, by itself | Result |
| --- | --- |
| First version | 0.63 to 0.72 of libdeflate on the VCF, and 0.59 to 0.63 on the BCF |
| Four stages of the boundary pass on four different steps, and masks hidden from LLVM | That pass falls from 24.5 to 19.2 on the BCF. |
| Four code lengths for each load of the header, without a branch on repeats | Headers fall from 11.7 to 7.7 on the BCF. The portable decoder shares this. |
| Finding a code's length in two steps of three comparisons, not four of one | The two stages fall from 13.5 to 11.9 on the BCF. |
| Reading the payload in place, and writing to the caller's buffer | About 0.69 to 0.61 on the VCF, across noisy runs |
| Repeating a step of more than 16 tokens without leaving the loop | A FASTA file goes from 1.24 to 0.82, and zlib's Huffman-only mode from 2.1 to 1.09. |
| One copy for consecutive long matches with one distance | GT-only blocks go from 0.89-1.17 of the batch decoder's time to 0.78-0.89, so no threshold on the ratio remains. |
| Vector constants from a constant array, not from `array::from_fn` | Nothing in a release build. A test build goes from 4.0 to 1.6 times libdeflate on the VCF. |

| No gain | Time over the kept form |
| --- | --- |
| Batches of 512 tokens; of 2,048 | 1.02-1.06; 0.99-1.02 |
| Copies of 64 bytes | Writing takes 16.9 against 10.3 on the BCF. |
| A masked lookup in the second table instead of a blend | 1.00-1.06 |
| A pipeline of six stages | 0.97-1.03 |
| Passing the jumps through memory, 4 to 32 steps ahead | No better than registers, within the noise |
| Comparing by subtraction and shift, without masks | 1.00-1.02 |
| Keeping the step's position in a vector | 0.97-1.01 |
| Unrolling the copy loop four times | 0.97-0.99 on five-field files, and 1.01-1.03 on GT-only files |

Not built: tables that cover only the longest codes, by their leading ones. In the BCF, 8-bit literals take so much of the code space
that the open prefixes are far apart. Also not built: many speculative starts with these tables, which would need transposed input and output.

Wrong guesses: that the design would only suit short matches; that 65,535 bytes were enough, until every block of a public file (HG002)
was rejected, so the limit is now 65,536; and that random codes cover every path. A mutation of the limit on
the bits of 32 tokens survived, because 5 of 273,000 groups came near it. It now has its own test.

### Result

Inflation and CRC over libdeflate's, on virtual machines with 4 cores of Zen 5. Cells are ranges of nine runs, alternated with the old
build, and of 36 with all cores busy. The machine's state changes between the two timings of a ratio, which causes the extremes.

| File | Before | One core busy | All cores busy |
| --- | --- | --- | --- |
| VCF, five fields, 830 samples | libdeflate | 0.56-0.67 | 0.51-0.66 |
| The same by bgzip at levels 1; 9 | libdeflate | 0.60-0.71; 0.52-0.58 | 0.54-0.66; 0.48-0.64 |
| The same by zlib at levels 1; 6 | libdeflate | 0.56-0.73; 0.64-0.74 | 0.53-0.66; 0.56-0.73 |
| VCF, five fields, 75,000 | libdeflate | 0.54-0.70 | 0.46-0.77 |
| BCF, five fields, 751 | libdeflate | 0.44-0.68 | 0.48-0.57 |
| The same by bcftools | libdeflate | 0.47-0.59 | 0.43-0.63 |
| The same by zlib at levels 1; 6 | libdeflate | 0.54-0.62; 0.51-0.67 | 0.49-0.63; 0.44-0.66 |
| 1000 Genomes calls; HG002 | libdeflate | 0.52-0.72; 0.66-0.73 | 0.54-0.77; 0.52-0.69 |
| chrX VCF, 7,499; BCF, 5,710 | libdeflate | 0.68-0.84; 0.65-0.72 | 0.70-1.04; 0.66-0.75 |
| GT-only VCF, 987 | 0.67-0.74 | 0.55-0.60 | 0.47-0.61 |
| GT-only VCF, 7,499 | 0.22-0.28 | 0.19-0.28 | 0.18-0.27 |
| GT-only VCF, 75,000 | 0.12-0.13 | 0.10-0.12 | 0.08-0.13 |
| GT-only BCF, 1,946 | 0.71-0.76 | 0.52-0.57 | 0.46-0.58 |

The only loss that we found is 1.09 on Huffman-only data, which no BGZF writer produces by default.

We could measure only Zen 5. Zen 4 and Intel's Ice Lake and later also select this decoder. Intel runs permutations on one port, and by a count of
operations we expect about libdeflate's speed there. `decode_speed` shows both times.
