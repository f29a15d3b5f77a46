# An empty file kept the kind that it took from a withdrawn person's file

**Found by** the tester of answers. A person had an SV file and an empty CNV file, and the dataset's only small-variant file was that of a person whom only the
registration's sheet withdrew. An SNV was "absent" from the dataset's summary, and inconclusive from files.

**Cause.** An empty file covers the kind that its companions lack, but small variants only if the dataset has a small file. The summary stores the result of that rule.

**Fix.** If the sheet withdraws everybody in the summary's small files, workers remove the small-variant coverage of the empty files of people with structural coverage.

**Options.** Inferring every kind again needs the files' headers, which only the summary's update state has. Workers do not read that.

**Cost.** In that case an empty file whose header shows a caller of small variants covers nothing either, until `summarize` runs with the sheet.
While other small files remain, an empty file keeps the kind of a withdrawn person's file with an equal header, which the same caller wrote.

**Test.** `test_empty_file_takes_no_kind_from_a_withdrawn_person` in `test_file_kinds.py`.

**Open.** In that last case, the summary gives "absent" for the empty file's person, and the files give "inconclusive":
`test_empty_file_with_the_header_of_a_withdrawn_file` in `tests/known_bugs`.
