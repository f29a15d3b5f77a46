# An upgrade changed an indel's frequency from 0.25 to 1

**Found by** the tester of coverage; a regression. People with a small extra file of indels left the denominator.

**Cause.** Version 0.2 did not count indels, so each of its files with SNVs beside any indel file counted as a file of only SNVs.

**Fix.** That now needs indel files with 5% of the people's records.

**Cost.** Below that share, data of 0.2 hides a missing indel file, as it did in 0.2. Above it, a second caller's file still looks like a split.
A new scan or summary resolves both.

**Test.** `unclassified_file_covers_indels_beside_a_small_indel_file` in `fedvar-protocol`.

**No fix is possible** above 5%. The only other trace of indels in a survey of 0.2 is the longest span, and a file that `bcftools view -v snps` split has such spans too,
in its multi-allelic records. A summary of 0.2 has the longest span only for all files together. The error is on the safe side: the indel is inconclusive, or has fewer covered people.
