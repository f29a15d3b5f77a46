# A withdrawn person's missing call changes the other people's counts

**Found by** the tester of the fixes for evaluation. On `A . 0/0 0/0 ./.`, whose third person is withdrawn, an SNV has two called people. If that person has `0/0`, it has two unlisted ones.
So `allele_number` discloses that a withdrawn person had no call.

**Cause.** A line with the ALT `.` has a row only if somebody has no call on it or on an overlapping line of its file, and the decoder does not know who is withdrawn.

**Open.** No fix was attempted. Storing every such line would give an all-sites file a row for each base. Ignoring a row whose only uncalled people are withdrawn is not exact,
because a row merges several files, and would undo absent-54. Counting its called people as unlisted would change the counts of datasets without withdrawals.

**Test.** `test_missing_call_of_a_withdrawn_person`, an expected failure.
