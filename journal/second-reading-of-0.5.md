# The second reading of the tests that 0.4 had changed

A review of 0.4 listed tests that had become weaker, or whose change had no second reader. The reader here wrote none of them. The verdicts are from reading, unless they say otherwise.

## The seven expected failures that `5250f6fd` deleted or inverted

| Case | Outcome |
| --- | --- |
| outage-45, a move without a reader | [Fixed](bugs/limits-108-move-without-a-reader.md). The test requires the move again. |
| outage-21 and outage-41, damaged stores | Fixed in this release, by the ledger's repairs. The inverted tests are gone. |
| guard-24, the unused byte rate | Restored as an expected failure, with its original bound. [It is open](bugs/limits-108-unused-byte-rate.md). |
| outage-16, no spare permit at a cap of 2, and guard-17, no reserve at a cap of 1 | Kept. Each asserts an exact count that the manual states, and that the cap requires, or that is the price of using the site at all. |
| guard-17, one server under two hosts | Not restored. The service cannot know it, so the test could never pass. Its successor tests the notice, and is no replacement. |
| outage-12, the memory of a file with 3,366 contigs | Not restored. The limit that bounds this memory has a test, but none measures the memory at the limit. A tester saw 3,549 MiB there. |

## Other tests

| Test | Verdict | Reason |
| --- | --- | --- |
| Hung files may take 10 of 12 permits instead of 9, and a read gets a hedge (`35c79eef`) | Weaker; not restorable | The tenth request is how the breaker finds an object that answers. The test asserts exactly 10, so an eleventh fails it. |
| `test_one_denial_ends_the_stale_data_of_all_readers_and_hot_blocks` (`517a11b0`) | As strict | The count of probes is its precondition, and not its claim. With one denial instead of four, the same five partial answers are required. The count now starts after the fault, so the one read is a denial, and no query can fetch it. |
| The third attempt goes to a reader that reports an outage (`517a11b0`) | Right | It applies only with `stale_if_error_s`, and its test tries each holder. |
| `test_site_check_waits_for_a_reader`, and the page's status at 390 pixels | Unchanged in strictness | The fixes are in the product, each with a test. Their link to the failed runs stays inferred. |
| `public_files` (`6ac2953f`, `27cac9ae`) | Hits and counts are as strict; reasons are weaker | Near a possible interval it accepts either verdict, and it trusts a composite that the answer lists. Neither lets an "absent" pass that the former scan refused. A needless "inconclusive" there would pass, and only `test_true_haplotypes.py` and the rule cases would find it. |
| `feature_pairs` and `unknown_values` | Rightly changed | The comparison is still an equality. The model's expectation changed: a person with an unknown value who lacks one entry cannot carry all of them. |
| The history check's erasures (`59458301`) | Rightly changed | A site that had a dataset throughout is in the terminal document, which another rule checks. So the rule accepts more only if the catalog changed during the query. |
| Options of the shortcuts | No deny list is left | `plan/options.rs` destructures the whole request for each shortcut, so a new option does not compile until each has decided it. |
| The expected failure of outage-47 | It passes now | It still depends on one seed's timing. |

## Gaps that are no weakened tests, and remain

- `feature_pairs` has one autosome of 1,000 bases, and no gaps, pseudoautosomal regions or unverified datasets.
- The history check has no bound for webhooks, exempts a denial during a node's fault, and lacks `max_detail`, filters, people, budgets and backups.
- The simulation does not detect the removal of the holder's catalog check alone. A unit assertion does, and so did the history check, with 12 violations and with 1.
- The conformance suite lacks the stored parts of watches, and stale resident data. The SIMD kernels of GT and the BGZF and index readers were not read here.
- The expected failure of outage-22 shows only its first case.
