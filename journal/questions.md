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

## Rare `lof` carriers by phenotype

`fedvar bench --scenario classification` adds 10 such counts a second to the peak load. The target is a p99 of 500 ms. These runs had `hospitals` at
`--scale 0.25 --people-scale 0.25`, 4 workers and a high CPU priority on a busy machine. No answer was wrong. The full size was not measured.

| Run | p50, ms | p99, ms | Worst p99 of the other classes, ms |
| --- | ---: | ---: | ---: |
| First version, default cache, which is too small for the sheets at this scale | | 1,000 to 1,300 | |
| First version, `--cache-mib 100`, 25 s | 137 | 349 | 205 |
| With the changes below and that day's other changes to reads, 20 s | 27 | 276 | 137 |

A count first took about 60 ms of the workers' CPU. The profile led to three changes, which were not timed separately:

- The repeat beside each variant was measured base by base, for each period. It is now one read and a comparison of words.
- Each thread cached one page of the reference, and now caches 128.
- The frequency pass searched for witnesses and composites, and the pass over unknown values for witnesses. Neither result was used.

The benchmark's check is exact only for variants whose frequency is at least 25% away from the limit, and takes consequences from the service's own library.

## The cost to queries that use no new field

The limit is 5%. Only call quality does work for such a query, so one build was compared with itself, with a temporary switch that judges no call.
The figures are the workers' CPU time, for two seeds in alternation on a busy machine. The differences are noise, and a run with quality came first in each pair.

| Source | With quality | Without |
| --- | --- | --- |
| Summaries of `hospitals` at scale 0.1; `quiet` for 6 s; ms a query | 2.23; 2.05 | 2.30; 2.18 |
| The VCF of `wide` at scale 0.1; three queries; s | 13.3; 9.8 | 13.6; 10.5 |
