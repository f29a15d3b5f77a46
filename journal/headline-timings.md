# Timing 0.4 against 0.3 while it was tuned

## Problem

Most profiles came from small federations on a busy machine, in builds without link-time optimization. Their gains had to be checked at full size.

## Runs

`interactive` on `full` at 6,000 queries/s for 15 s, on 32 otherwise idle cores, alternating with `0678595` on three seeds.

| Commit | Service CPU for each query, ms | Median, ms | Worst p99, ms |
| --- | --- | --- | --- |
| `0678595`, first series | 3.4; 3.4; 3.3 | 52; 150; 41 | 3,520 busy; 1,299 busy; 760 |
| `fbe40fb6`: probes, key pages, packed rows, the window | 3.9; 3.8; 3.5 | 3,705; 2,095; 25 | 10,617; 2,557 busy; 1,252 |
| `0678595`, second series | 3.3; 3.3; 3.3 | 48; 61; 54 | 5,492 busy; 745; 1,037 |
| `2a912eca`: sums by site, confirmed hot blocks, spilled rows, the window's fix | 3.8; 3.5; 3.5 | 3,420; 103; 42 | 10,486; 1,720; 1,112 |

At 10,000/s, `fbe40fb6` answered 142,040 queries with a median of 5.8 s, and refused 8,056. An earlier build of 0.4 took 5.0 ms at 4,000/s.

## What they showed

- **The steps between the two commits gained nothing visible here,** although each gained in its own profile. A guess: most help warm caches, and a run of 15 s is mostly their loading.
- **The window can hold a queue of seconds where 0.3 refused queries.** Its fix did not end that on the first seed. The driver has 4,000 connections for each coordinator, so part of that queue can be its own.
- **Reads rose** from 4.8 to 5.4 a query.

## What failed

| Attempt | Outcome |
| --- | --- |
| Fat link-time optimization, for an estimated 5 to 10% | The build did not end in 1,000 s, against 340 s with thin LTO and the generation of `full`. That is too long for the README's first command. |
| `hot-variants` at 30,000/s | Stopped after 170 s, probably in the check of its answers, which was then made cheaper. |
| `consortium` and `consortium-outages` at `2a912eca`, 25 s each | Both were stopped after 140 s without figures. It is not known in which phase. Allow 5 minutes. |

## Longer runs

`2a57139c` alternated with `0678595` at 4,000 queries/s for 45 s. The host withheld CPU time in the first two pairs. The cost is equal, so the guess about cold caches was wrong.

| Measure | 0.4 | 0.3 |
| --- | --- | --- |
| Service CPU for each query, ms | 4.0; 3.8; 3.9 | 3.9; 3.8; 3.5 |
| Worst p99, ms | 1,843; 353; 265 | 371 busy; 711; 231 |
| Median, ms | 23; 24; 15 | 39; 44; 27 |
