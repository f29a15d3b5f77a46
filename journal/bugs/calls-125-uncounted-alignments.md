# A miss in a variable repeat still took seconds

**Found by** an independent tester of 0.5. With 200 people who each have two length alleles and a few SNVs in a repeat of 160 bases, each absent SNV cost 2.1 to 2.3 s of CPU, and a list of six made a healthy site partial.

**Cause.** The budget of [calls-109](calls-109-search-in-a-long-repeat.md) charged an estimate for each comparison, twice the square of its cost. Five cost models with two wavefronts each do about nine times that.

**Fix.** A wavefront counts the diagonals that it computes, and the search charges those. It also skips each diagonal from which the remaining cost cannot reach the end, which changes no distance,
and makes the work beside a long indel linear in its length. The tester's misses now take 0.55 s in a development build, and the list is complete.

**What remains.** The budget is for each variant, so that an entry of a list has the answer of the single query. A list with dozens of such misses can still exceed its timeout, and is then partial.

**Test.** `work_beside_a_long_gap_is_counted_and_linear_in_its_length` in `haplotype/distance.rs`.
