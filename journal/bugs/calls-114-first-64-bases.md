# Counts use only the first 64 affected bases (open)

**Found by** an independent tester of 0.4. Nine gVCFs without reads in bases 81 to 120 of (CAG)40 were *called* for a deletion of one unit, so its
frequency was 0.05 instead of 0.5. The verdict is right, because a witness is tested at every base.

**Cause.** Tracks hold numbers of people, with corrections that give the lowest callability over any 64 bases. A block holds them for 64 bases past its end.

**Not fixed.** Two designs were worked out, and neither was built.

| Design | Why not |
| --- | --- |
| Correct each person from Calls pages | Only a lookup can. A region's rows add baselines at the coordinator, so a row and its variant would disagree. Lists and annotations would lose resident counts for every indel in a long repeat, and read whole pages of calls. |
| The lowest count over consecutive windows | It is not exact where different people lack different parts, and subtracts twice a person who is on the variant's line. |

**A higher bound was built and taken back.** The format allows 126 bases at most: `keys/unpack.rs` has a window of 128 bits, and a correction's distance is one byte.

| With 126 in place of 64 | Result |
| --- | --- |
| The test below, whose repeat has 120 bases | It passes. A longer repeat is as wrong as before. |
| The summary of 300 gVCFs of `hospitals` (scale 0.05, 10 sites): genomes, and exomes | 4.34 to 4.60 MB (+6%), and 707 to 765 kB (+8%) |
| A summary that was written with 64, of one person with gaps 80 bases apart | 2 missing people, and -1 called |

The last row decided. Summaries of 0.4 stay valid, so each dataset would need its own bound in every baseline, key and hot block, and every summary would grow, only to move the limit.

An exact fix needs corrections for whole repeats in the summary's format. The manual now states the limit for called people too.

**Test.** `test_person_without_reads_at_the_end_of_a_repeat_is_missing` in `test_long_repeats.py` is expected to fail.
