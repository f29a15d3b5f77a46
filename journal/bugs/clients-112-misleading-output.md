# Targets and errors were misnamed

**Found** by an independent tester of 0.4. A protein change was shown as its gene, a waiting query as "regions", and a mistyped filter as "not a number".

**Cause.** `get_target_name` ignored `target` and `filter.protein_change`. The command line guessed a filter's type before it checked the name.

**Fix.** The name has both. The errors list the known fields and operators, and the help of `--calls` says that a call without quality fields counts.

A watch's `--timeout-s` and an export's `--by-site` change nothing, which a warning now says. A refusal would break commands that 0.4 accepts.

`user/option_errors_name_another_cause` of the tester's scripts still reports `age=50`. That is now a valid condition, and the script takes the exit code 4 of an inconclusive answer for an error.

**Test.** `tests/clients/test_lost_input.py`.

**A region's quality.** Its `high_quality` count did not say that it includes carriers without quality fields. It now has `unknown_quality_carrier_count`, and so has `combine`.
No stored total answers such a count, so every path visits the rows, and unites one more set of people. Queries without `calls` do no further work.
A carrier counts if *any* of their variants lacks a field. "Only such variants" would miss a person who reaches `min_dosage` with one. The test is in `tests/counts/test_call_quality.py`.
