# Fuzzing the parsers

## Problem

Members' files and users' text reach parsers that we wrote. A panic stops a node, and a silent misparse is a wrong answer.
Plain mutation of a file reaches neither, because nearly every mutant fails a CRC32.

## Targets

Each target applies the framing or repairs the checksums after mutation, and most compare two paths as well as waiting for a
crash. `fuzz/run` builds them with libFuzzer, overflow checks and a 512 MB allocation limit. No sanitizer is used, so the C
code of libdeflate and the vector loads are not checked for memory errors; each load is from a slice whose length was checked.

| Target | Property | Inputs in 900 s | Edges |
| --- | --- | --- | --- |
| `bgzf` | Our inflater with its fallback equals libdeflate | 23.8 million | 291 |
| `index` | Ranges are sorted, disjoint and not empty; memory is linear in the input | 61.0 million | 869 |
| `variant_file` | For VCF and BCF, one call, pieces and a summary give equal answers, or all fail | 4.9 million | 4,211 |
| `summary` | Rows ascend; no panic behind valid checksums | 10.8 million | 1,987 |
| `query_text` | A normalized variant is a fixed point of normalization | 59.5 million | 1,029 |

Inputs have at most 4,096 bytes, so the limits on size are covered by unit tests or by reading, not by this.

The `summary` target was rewritten for format version 3, with inputs of up to 32 KiB and the summaries of versions 1 and 2 among its seeds.
It ran 2.1 million inputs in 420 s, covered 4,877 edges and found nothing. `variant_file`, which now writes version 3, ran 0.9 million in 300 s
with 8,245 edges.

## Findings

One, in the first 45 s run. A deletion whose REF starts and ends with `N` was read as anchored on its last base, and moved left
across an `N` each time that it was normalized. A row of an answer, submitted as a query, would have been absent. The anchor is
now the first base in that case. The 900 s run above followed the fix and found nothing.

The fuzzer missed a second fault, which reading found: a VCF range that ended inside a line was accepted as a last line without
LF, so `0/1` could be read as `0`. Its ranges always end at the end of the file. Such a line is now accepted only at the end of a
block.

## Whole blocks

The `bgzf` target had not run since the AVX-512 decoder was written, and inputs of 4 KiB held no long payload. It now takes inputs of 64 KiB,
and has 12 seeds of 65,280 decoded bytes. Every target ran for 900 s on the parsers of `a78ae17`, on a CPU with VBMI2. The two that reach vector
code ran for 900 s more under AddressSanitizer. None found a fault.

| Target | Inputs | Edges | Inputs under AddressSanitizer |
| --- | --- | --- | --- |
| `bgzf` | 9.7 million | 483 | 2.9 million |
| `index` | 72.0 million | 883 | |
| `variant_file` | 2.5 million | 8,665 | 0.3 million |
| `summary` | 5.5 million | 5,950 | |
| `query_text` | 32.0 million | 1,827 | |

## Protein changes and planning

`protein_target` imitates the planner's steps, so it never reached `build_plan`. `query_plan` sends any request through validation and the real planner, on six genes of both strands, on chr1, X and chrM,
each with a second transcript that does not map. A panic or an internal error is a finding. Its catalog has no chain, no identifiers and no human assembly, so it does not reach lifting or the pseudoautosomal regions.
It was behind a feature, because the lints of `fuzz/` check most of the service a second time for it. Nothing then noticed if it stopped compiling, so the feature is gone.
From an empty directory, those lints take 308 s of CPU in place of 111, and 786 MB in place of 306.

| Target | Inputs in 600 s | Edges | Findings |
| --- | --- | --- | --- |
| `query_plan` | 4.6 million | 15,390 | None |
| `protein_target`, without its two former exemptions | 10.5 million | 6,029 | None |

Both were built at optimization level 1.
