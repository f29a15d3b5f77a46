# `combine: all` missed possible carriers of a present entry

| Found by | Wrong answer | Cause | Fix |
| --- | --- | --- | --- |
| An independent tester of 0.5 | "Absent", although one person had an SNV and a deletion in segments, as soon as another had the deletion's exact call | Segments were joined only after a miss. | A combination joins them beside a hit too, without the matching rows. |
| Reading the code for seed 30037 of `feature_pairs` | "Absent" with `people`, although a person with an unknown value carried one entry, and was on a line without GT of the other | That line was ignored if a selected person was on it too. | It always gives the reason. |
| The same | The dataset and its site were "absent" in an inconclusive answer | They took the reasons of present entries only if every entry had a selected carrier. | A carrier with an unknown value suffices. |

In seed 30037 itself the service was right, and the model had dropped the reason beside a hit. The manual now names those lines.

In seed 32067, such a dataset was "absent" although another entry had no counted carrier, which gives the whole answer `no_genotypes`. It now has that reason too.

Seed 30073 was a fault of the service beside these. A symbolic query without an end took the end of a match that the filter left out, and then joined its own matches as segments, which added `related_variants` to `filtered`.
Only a query with an end now searches segments.

**Test.** `tests/questions/test_combined_carriers.py`, and the three seeds.
