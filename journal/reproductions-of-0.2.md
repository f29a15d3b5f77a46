# The reproductions of the bugs of 0.2, on 0.4

Testers wrote 241 scripts for the bugs of 0.2, which are not in this repository. They ran unchanged on a debug build of `b562b4d0`, with `8b0b9a7` as the old binary.
234 hold, 3 report a bug, and 4 fail in their set-up.

An earlier run had 230, and nine more with adaptations. Neither their names nor those adaptations were kept, so the following ones were written anew, by somebody who had not written the rules concerned.
They ran on the code of `87c48b78`. A second reader found that they change only set-ups, or add a check.

## Scripts that do not hold unchanged

| Script | Cause | Adaptation | Result |
| --- | --- | --- | --- |
| loss-11, `prune_keeps_unregistered_version` | After a withdrawal, each added person needs a row in the sheet. | Those rows | Holds |
| count-6, `withdrawal_not_retained` | The same | That row. Its last step is now refused for another person, so a further step returns only the withdrawn one. | Holds |
| count-4, `combine_group_allele_count` | Groups of under 5 people are hidden. | `min_cohort_size` 1 | Holds |
| input-1, `csv_with_transcript_hgvs_fails` | Its random transcripts have stop codons, and are unmappable. | A sequence without stop codons | Holds |
| outage-8, `bit_flip_blocks_replacement` | It looks for segments while the results are only in the write-ahead log. | It waits for 2 s. | Holds |
| guard-5, `erasure_misses_uncommitted_batch` | The same | It waits for 2 s, and searches every file of the data directories for the rows. | Holds |
| outage-12, `gvcf_contigs_exhaust_memory` | It accepts a refusal by the text `HTTP 4`, which a registration that is rejected later lacks. | It accepts the message that names the limit. | The dataset is refused, which the original accepts. |

Each cause is a documented rule or format, and no adaptation weakens an expected value.

The adapted script of outage-12 also read the memory after the refusal, which the original does not. A worker with a cache of 64 MiB had peaked at 1,480 and
1,474 MiB, where 1,088 is documented. With 0.3 it is 1,467 MiB. The sizing guide now counts 1 GiB for large registrations.

## Scripts that held for another reason

A script that accepts a refusal can pass without reaching its bug. The last lines of all 234 showed these. Each also holds when it reaches its bug.

| Scripts | Why they passed | Adaptation |
| --- | --- | --- |
| guard-10, `apache_weak_etag`; guard-15, `large_prefix_listing` | The file was refused as a possible panel. | `whole_genome` |
| count-4, `combine_group_totals` | Its two groups were merged. | `--min-cohort-size 1` |
| input-1 and input-2: `csv_row_read_as_one_variant`, `transcript_column_ignored`, `python_empties_transcript_column` | The transcripts were unmappable. | A sequence without stop codons, and with the stated amino acid |

outage-13's `audit_log_fills_disk` passes because all its oversized queries are refused. It was not adapted.
