# Counts use only the first 64 affected bases (open)

**Found by** an independent tester of 0.4. Nine gVCFs without reads in bases 81 to 120 of (CAG)40 were *called* for a deletion of one unit, so its
frequency was 0.05 instead of 0.5. The verdict is right, because a witness is tested at every base.

**Cause.** Tracks hold numbers of people, with corrections that give the lowest callability over any 64 bases. A block holds them for 64 bases past its end.

**Not fixed.** Two designs were worked out, and neither was built.

| Design | Why not |
| --- | --- |
| Correct each person from Calls pages | Only a lookup can. A region's rows add baselines at the coordinator, so a row and its variant would disagree. Lists and annotations would lose resident counts for every indel in a long repeat, and read whole pages of calls. |
| The lowest count over consecutive windows | It is not exact where different people lack different parts, and subtracts twice a person who is on the variant's line. |

An exact fix needs corrections for whole repeats in the summary's format. The manual now states the limit for called people too.

**Test.** `test_person_without_reads_at_the_end_of_a_repeat_is_missing` in `test_long_repeats.py` is expected to fail.
