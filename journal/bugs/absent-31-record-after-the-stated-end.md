# A related record just after a query's END was not read

**Found by** the tester of answers. `<DUP> END=12000` was "absent" beside an `<INS>` of its length at 12,005, and so was a deletion beside a breakend after its END.

**Cause.** The interval of the read was widened by 100 bases before the stated end was added.

**Fix.** It is widened afterwards.

**Cost.** A structural query with END reads 100 more bases.

**Test.** `test_record_after_the_stated_end_is_related` in `test_structural_calls.py`.
