# A damaged part became a valid summary

**Found by** an independent tester of 0.4. One flipped bit made 396 carried variants "absent".

**Cause.** Runs and the records of parts had no checksum.

**Fix.** Each chunk and each value has a CRC-32, which every read verifies. A run of another process is verified whole when it is opened, so a damaged one is read again, or its part is named.

**Cost.** A merge of parts reads each run twice.

**Test.** `test_damaged_part_is_refused`.
