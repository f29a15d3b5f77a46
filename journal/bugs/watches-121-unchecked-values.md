# watches-121: a misspelled value gave no error if a site was down at the watch's creation

**Found by** an independent tester of 0.5.

**Symptom.** A watch with `people` `status: [unaffected, afected]` stayed active without an error, and a new affected carrier gave no event. The same query was refused.

**Cause.** A value is unknown only if every site lacks it. The check ran only until the watch had its first answer, which any other site gave.

**Fix.** The status records that a site has missed the check. Once the counts of all sites are current, one more query of all sites checks the values. Checking in each retry instead would read the healthy sites every 10 s of the outage.

**Cost.** One query for each such watch. While it has the error, each change is evaluated first, so its correct values still give events.

**Test.** `test_values_are_checked_when_a_site_returns_that_was_down_at_the_creation`.
