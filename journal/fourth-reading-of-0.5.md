# Are the changed tests as strict, and do the new ones fail without their fixes?

The reader wrote none of these changes, apart from the rows that say so. Every hunk that removes or alters a line of a test, a model, a fixture or the simulation was read, also in inline modules.

## From `0f233209` to `843ab3d1`

| Change | Verdict |
| --- | --- |
| `queue_of_bulk_reads_extends_only_the_timeout_of_a_large_query` got a slow site in place of a healthy one | **Weaker. Restored:** it runs both. |
| `site_whose_throughput_falls_with_the_load_is_slow` waited 14 s in place of 13 | **Weaker. Restored,** and it passed 200 of 200 runs. A later fix had made the extra second unnecessary. |
| The load driver avoided 129 bases of each contig | **Weaker.** [The generator is fixed](bugs/calls-133-overhang-of-the-last-period.md), and the workload is the former one. |
| `appended_text_changes_the_target_or_is_refused` | Stricter: any "7" had passed. Its one new exemption is a true repetition of the range. |
| `public_files` computes long runs and open alleles; the load driver computes possibly rare variants | Stricter: both had accepted either answer. Long runs use the service's own search, so they show only that all paths agree. |
| `feature_pairs`: a dataset that may hide a carrier is not absent under `all` | As strict: still one exact document. The rule only omits a dataset from a list. |
| The counts on X in `test_dosages.py`; the donors of `cohorts.rs` and `test_withheld_calls.py`; the findings of `counts.rs` | Other exact values, for changed rules. The former values of X are still asserted on Y. Two cases of a hidden rise were dropped with the stored fields that they tested. |
| A watch of rare variants waits for its error, and not for another watch's evaluation | As strict. Only the evaluation of that registration sets the error. |
| `stalls.rs`; one progress file in `fedvar-results`; a new fault of the simulation | Stricter. |
| The people model counts runs of bases; a moved test of quality; renamed helpers; larger fixtures; the same 40,000 records over a longer region | The same assertions. |

**`fedvar site` sends at most 1 s of its share of the link at a time** ([limits-109](bugs/limits-109-progress-without-an-ended-task.md)). The link's rate, its order and each response's end are the same, and nothing changes
without `--bandwidth-mbit-s` or with a share of over 256 KiB a second. It does make one load easier: 8 regions at once had been partial. The change is right all the same, because 140 TCP connections on 20 Mbit/s each get a packet about every 80 ms,
and no link is silent for 10 s while it is full. A proxy that buffers whole responses can be, and the service then takes its site for a slow one and answers "partial". The separate first-in, first-out proxy covers a part of that.

## From `843ab3d1` to `fd26332d`

| Change | Verdict |
| --- | --- |
| Three cases that were "absent" under `max_carrier_frequency` are inconclusive; so is one of `indel-left-alignment` | Changed rules. Each got a neighbor that must stay absent. |
| The simulations accept a lasting refusal | Stricter than not drawing the fault. It is accepted only if the disks show that every copy of an entry is lost, and the refusal is checked. |
| `test_outage_restores_no_sheet_that_changed_without_changing_its_size` sleeps 4 s | Its assertions are the same, and the sleep only establishes their precondition. It is a fixed time, so a stall of 4 s can still fail it. |
| The test of watches-118 polls for 3 s in place of 30 | As strict: it first waits for the evaluation that would set the error. |
| Each male of `test_only_male_case_is_withheld_without_sexes_in_the_sheet` has three haploid calls in place of one | **Narrower than the former expected failure,** as the fix is. One call each is still a leak, which the assumptions state and a test asserts. |
| A target's contig needs a record only from 10,000 targeted bases | Narrower than its first form of the same day, and stricter than `843ab3d1`. Both sides of the bound are tested. |
| The models of `feature_pairs` and of people; the load driver's optional counts | They follow new rules, and still give one exact answer. Their caches' keys have the people, the query and the matches. |
| The expected failure of targets-112 became a test that two answers are equal | This reader's own change; [the argument](bugs/targets-112-hidden-and-mistyped-values.md#what-has-no-fix) has had no further reader. |

## New tests on the binary before their fixes

The 94 Python tests that were added from `ed4577ef` to `843ab3d1` have 153 cases. On the binary of `ed4577ef`, 114 failed, 4 were expected to, and 35 passed. The failures were not all read; four are a changed signature in the Python package.

| The 35 cases that passed | Count |
| --- | --- |
| Of the page, for faults that `ed4577ef` had already fixed. All fail on 0.4. | 9 |
| Controls of a test whose other cases fail | 4 |
| Guards against a fault that only a later fix could cause, or had caused | 8 |
| Invariants, the format of 0.4, and the Python package, which the binary does not change | 12 |
| **Tests of a fix that showed nothing** | **2** |

| Test | Why it passed | Now |
| --- | --- | --- |
| `test_result_of_a_probe_keeps_its_age_in_the_next_plan` (calls-128) | Its `cache_ttl_s` of 2. Longer waits, another position and other settings made no difference; why the short TTL hides the bug was not traced. | With 6, it fails on `ed4577ef` in 2 of 2 runs. |
| `test_repeated_registration_waits_until_the_watches_have_counted_its_withdrawals` (watches-112) | It registered before the other watch's evaluation had reached the slow site. | It waits for that read, and fails there in 2 of 2 runs. |

Both passed 10 of 10 runs with their fixes.
