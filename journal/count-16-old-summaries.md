# Wrong answers from summaries of 0.2

**Found by** the tester of summaries. They are open, and no fix was attempted. Summarizing again repairs each.

| Symptom | Cause, and what a fix needs |
| --- | --- |
| A withdrawn person's sites-only file or line without GT stays "present". | Version 3 stores neither the file's `person` nor the line's file. A refusal would hit every withdrawal beside any sites-only file, and keep the person's genotypes counted until all files are read again. |
| A breakend in two spellings is two equal rows. | Respelling skips collisions. The data for a fix exists: a reader would have to merge the calls of both rows, and bypass the stored totals. |
| A region between two breakends is "absent" (absent-18). | Version 3 has no junction rows, so nothing in the region's pages points to the breakend. A reader would have to scan the contig. |

**Tests.** `test_old_summaries.py`, which are expected to fail.
