# What the fixes after the speed work cost

Repeat rows, withheld calls and the new limits of a saturated site all touch the path of ordinary queries. So `ed4577ef` and `a0eab0a2` alternated on `consortium`, at 400 queries/s for 60 s,
on an otherwise idle machine with 32 cores. Each had its own summaries. No answer was busy, partial or wrong.

| Seeds 9100; 9101; 9102 | Before | After |
| --- | --- | --- |
| p99 in the first 10 s | 7.9; 7.0; 4.9 s | 3.2; 7.3; 3.7 s |
| p99 afterwards | 1,100; 786; 794 ms | 767; 800; 771 ms |
| The slowest scan | 26; 24; 25 s | 24; 24; 25 s |
| The service's CPU for a query | 31.7; 30.4; 30.8 ms | 27.5; 30.4; 27.1 ms |
| CPU that the host withheld | 2; 2; 14 s | 2; 2; 1 s |

No cost shows. Neither does a gain: the sites' own CPU time also fell in the two faster runs, so the host probably differed.
The costs of [withheld calls](bugs/privacy-103-group-of-one-covered-person.md) and of [protein targets](bugs/targets-101-unknown-effect-absent.md) were measured apart.
