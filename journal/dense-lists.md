# Dense lists on files, against 0.3

One earlier run had a dense list on unmodified files at 7 s, where 0.3 took 1.8 s. Its input was not recorded, and the factor of 4 did not reproduce.

The table has `duration_ms` of `count` lists on three workers, at `32b0cb89` (`fast` profile) and 0.3. Each is one run on a shared machine, in this order within a cluster.

| Federation | List | 0.3 | 0.4 |
| --- | --- | --- | --- |
| `demo` | 10,000 random, three times; 50,000 | 1,060, 709, 426; 861 | 546, 620, 590; 1,136 |
| `demo` | 10,000 adjacent bases; the same with three alleles each | 253; 388 | 240; 563 |
| `peak --scale 0.02` | 10,000 random, three times; 100,000 | 765, 709, 667; 1,807 | 1,118, 1,078, 1,012; 2,617 |
| `peak --scale 0.02` | 30,000 at adjacent bases; 10,000 present; 99,000 at every fifth base | 441; 864; 1,115 | 516; 947; 1,478 |

0.4 took up to 1.5 times as long, and up to 1.7 times the workers' CPU. No function had over 8% of a profile, so we changed nothing.
`46d2cdf2` stopped lookups at a window's edge from bypassing the cache, and may have been the fix; its parent was not timed.
`wide --scale 0.25` was dropped, because 0.3 did not end a list of 10,000 on it within 60 s.
