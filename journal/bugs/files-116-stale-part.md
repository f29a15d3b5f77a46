# A merge accepted a part that had read earlier content

**Found by** an independent tester of 0.4. A file was replaced by one of equal size between two parts, and its new carrier was "absent" for good.

**Cause.** A slice hashed the 1 MiB units that start in it. The header, its first bytes and its last block were verified only by another part.

**Fix.** A slice also stores a hash of those bytes, which the merge compares with the file.

**Cost.** Up to 1.1 MiB and the header are read twice more for each slice.

**Test.** `test_part_that_has_read_earlier_content_is_refused`.
