# Checking and timing the questions

## Problem

Groups, burdens, transcript HGVS and lifting were tested only on SNVs of four small joint-called files, and their latency under load was unknown.

## Two independent checks

The benchmark's oracle knows denominators, so it checks groups and burdens: one oracle for each group excludes everybody else. The generator's
genes are all on the forward strand and have no 5' UTR, and changing them would change every generated federation. So `test_hospitals.py` adds its own
random transcripts and a rearranged assembly, reads the source files with bcftools, and writes each variant in HGVS by the 3' rule.

Neither found a wrong count, on seven seeds of the test and in nine benchmark runs. The test found one poor message: with no dataset on the query's own assembly, a variant that
could not be lifted was refused without that cause. One mistake in the benchmark was caught before it landed: with a threshold of 0.1%, the 285 people of the small
test had no rare variant, so every burden was 0.

## Do other queries slow?

The targets for the questions themselves, 400 ms and 1 s, were met in every run without a change to the service. A burden takes about twice a
region's time, because its frequency plan is a first round of reads. The effect on the other queries was harder to see. Each row is one seed, in ms.

| Commit; load average | Worst class's p99 in `peak` | In `questions` | Grouped count | Burden |
| --- | --- | --- | --- | --- |
| `2ece03b`; 50 to 110 | 248 | 273 | 188 | 432 |
| | 302 | 368 | 331 | 620 |
| | 291 | 336 | 186 | 455 |
| The same, with `questions` first | 681 | 338 | 225 | 531 |
| | 313 | 331 | 229 | 484 |
| `c05b575`; 10 to 30 | 288 | 262 | 189 | 421 |
| | 223 | 237 | 156 | 488 |
| | 248 | 260 | 165 | 444 |

The first three pairs suggested a slowdown of 10 to 20%, on a machine without a free core. With free cores, the difference is smaller than that
between seeds, and the p99 over all other queries did not rise. The questions are 12% more queries, and cost 31% more reads and about 24% more CPU time at the
workers, so they do slow a cluster that has no spare CPU. No run was on an idle machine.
