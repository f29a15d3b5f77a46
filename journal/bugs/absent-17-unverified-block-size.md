# A block's size was used before it was verified

**Found by** a tester who followed up leads. One flipped bit in the ISIZE of a block inside an unselected BCF record skipped the next record, which was then
"absent". In the last block of a range, the index was blamed and the range was not read again.

**Cause.** Blocks inside a skipped record were passed by their ISIZE, and only inflating verifies that. An offset beyond ISIZE was always an error of the index.

**Fix.** Every block is inflated. Before the index is blamed, the block is verified, and its corruption is reported instead, which is retried.

**Options.** Skipping blocks of the usual full size would keep the speed, but would still trust a field that nothing has checked.

**Cost.** More CPU for BCF records above 64 KiB without a summary; not timed.

**Test.** `damaged_block_size_is_corruption_even_in_a_skipped_record` in `fedvar-formats`.
