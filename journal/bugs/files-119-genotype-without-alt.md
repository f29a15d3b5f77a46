# `1/1` with the ALT `.` was a reference call

**Found by** an independent tester of 0.4. The variant and the position were "absent", with those people as called.

**Cause.** A line without a variant kept only whether each sample was called.

**Fix.** Those samples get the possible interval of a carried `<NON_REF>`, and no call.

**Test.** `test_line_without_an_alternate_is_no_witness_of_another_base`.
