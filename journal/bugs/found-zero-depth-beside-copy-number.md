# `0/0` with DP 0 was a call on a record with CN

**Found by** the [naive model](../verify-4-naive-model.md). A deletion was "absent" although every sample was `0/0` with DP 0, even without a value of CN.

**Cause.** The [depth rule](absent-12-lines-without-reads.md) skipped records with a CN key, so that a missing call would not turn into a loss.

**Fix.** The samples whose CN counts are selected first, and the depth rule then applies to every line. Such a sample is missing, and its CN is not used.
`./.` with DP 0 and CN 0 is still a homozygous loss.

**Cost.** Earlier summaries keep those calls until they are written again.

**Test.** The rule case `reference-call-without-reads`.
