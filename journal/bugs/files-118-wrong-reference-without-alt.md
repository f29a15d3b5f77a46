# A line with a wrong REF and no ALT was a witness

**Found by** an independent tester of 0.4. With G in the reference, `A . 0/0` made `G>A` "absent", with its three homozygous carriers as called people.

**Cause.** Such a line had no row, so its REF was never compared with the reference.

**Fix.** If the first base of REF contradicts the reference, and the line has no ALT but `.` or its REF, its called people get a possible interval and no call. Reference blocks are not compared: tools that split a block keep its old REF, and mean the reference.

**Test.** `test_line_without_an_alternate_is_no_witness_of_another_base`.
