# The count of an unverified dataset can miss a record

**Found by** the tester of the fix for unverified datasets. It is open.

**Cause.** An index finds a record by the span that its writer stored. A duplication that is written far right of its left-aligned position, or a
deletion whose span is stored too short, lies outside the ranges that a region reads.

**Why no read of ranges fixes it.** Two files can have the same index and the same bytes in all those ranges, and differ in such a record: an insertion can be
as long as any margin, and the index stores only its POS. Only a whole read tells them apart. That read is what `trust_index` declines, and what
registering again does.

**Options that lost.** A wider margin moves the limit. Reading the file in the background ignores the member's choice.

**The decision is a trade-off.** Withholding only the region and symbolic counts of unverified datasets is possible, and would remove the wrong count.
It would leave every dataset of 0.1 without those counts after an upgrade, so they are kept. Answers name the dataset in `unverified_datasets`, and give no "absent".

**Test.** `test_count_of_unverified_dataset`, which is expected to fail.
