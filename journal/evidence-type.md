# One evidence type and one verdict function

## Problem

Thirteen files decided a verdict. Its conditions travelled as flags, as sentinel hashes (0 for "a related variant", up to 2^40 for
"structural"), and as placeholder entries among the related variants. The renderer derived the verdict from stored flags on each
read, so a change of a rule could change a terminal document.

## Options

| Option | Outcome |
| --- | --- |
| `Evidence` in `fedvar-evaluate` | Not built. The API crate needs the reasons, and would depend on the evaluator. |
| One witness flag, and a reason for every uncalled structural variant | Not built. It is simpler, but changes answers in which another dataset has a call. |
| A second merge for lists, which intersects witnesses | Not built. Merging each entry's decision does the same with one function. |
| Store the evidence, and decide on each read | Not built, for the reason above. |
| The crate `fedvar-evidence`, and documents that store decisions | Chosen. Formats 1 and 2 keep their own rules in a frozen decoder. |

## Comparison with 0.3

Both binaries answered the queries of 0.3's rule cases from files: in all three kinds, as lists of one and two entries with and
without `combine`, with an invalid entry, and with a paused site where a case has two. Of 4,144 responses (1,586 present,
961 absent, 1,522 inconclusive, 75 refused), none differed apart from IDs, times, catalog versions and `has_read_site`. The new binary
also served each document that 0.3 had stored, unchanged. This preceded the rules for intervals, haplotypes and call sets.

## Wrong guesses

- The reason `filtered` first also meant "the counts are unknown". With `pass_only` the counts stay known, so that is `is_excluded`.
- The OpenAPI derive brings `serde_json` into the evaluator's dependencies, whose `PartialEq<Value>` broke one type inference.

## Not done

The shortcuts still test options by deny lists, and do not destructure them exhaustively.
