# An empty file kept the kind that it took from a withdrawn person's file

**Found by** the tester of answers. A person had an SV file and an empty CNV file, and the dataset's only small-variant file was that of a person whom only the
registration's sheet withdrew. An SNV was "absent" from the dataset's summary, and inconclusive from files.

**Cause.** An empty file covers the kind that its companions lack, but small variants only if the dataset has a small file. The summary stores the result of that rule.

**Fix.** If the sheet withdraws everybody in the summary's small files, workers remove the small-variant coverage of the empty files of people with structural coverage.

**Cost.** In that case an empty file whose header shows a caller of small variants covers nothing either, until `summarize` runs with the sheet.

**Test.** `test_empty_file_takes_no_kind_from_a_withdrawn_person` in `test_file_kinds.py`.

## Other small files remained

An empty file then kept the kind of a withdrawn person's file with an equal header.

**Fix.** After a withdrawal in only the sheet, a worker reads the update state of a summary with an empty file, and infers the kinds again without the withdrawn files.
An empty file that would cover less then covers nothing.

**Cost.** One read of the update state for each worker and such registration. The person of an empty file that becomes a gVCF is uncovered, where the files make them missing.

**Limit.** The first query waits for that read, so an update state above 8 MiB, which is that of about 800 genomes, is not read. Only the first fix applies to it:
`test_empty_file_in_a_summary_with_a_large_update_state`.

**Test.** `test_empty_file_loses_the_kind_of_a_withdrawn_file_with_its_header` in `test_withdrawal_coverage.py`.

## The second fix ignored declared types

**Found by** the tester of summaries. With `variant_types`, such a withdrawal uncovered an empty file that covers the declared types whatever its kind. Its person left `sample_count`, and their answer was inconclusive.

**Fix.** The comparison is of the types that the file covers after the declaration. A file that loses only small types keeps its structural ones.

**Cost.** None. The first fix still ignores declared types.

**Test.** `test_empty_file_keeps_its_declared_types_after_a_withdrawal` in `test_withdrawal_coverage.py`.
