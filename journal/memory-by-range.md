# Memory by genome range

## Problem

Resident data had one copy. After a worker's death its share was read from the sites again, at their caps, while every query that touched
it also read pages. A new worker got its queries before its data.

## Decisions

- **Two copies, by the hash that places tasks.** The two readers with the highest rank for a run hold it. The second is where a hedge and a
  retry already go, so the coordinator needed no table of copies.
- **A site is read once.** The holder of the second copy, and any later successor, asks the other readers first (`FetchPages`). It reads the
  site only when none has the page and none is still loading.
- **A warming worker is passed over.** Its pings list the sites whose first copies it still lacks, and their tasks go to the next reader in rank.
- **Data stays with a site's readers.** The design has every worker hold one range of all datasets, and fetch through the readers. That needs
  a second path for confirmations, purges and permits, which are the parts where a mistake is a leak. It was not built. So a variant
  needs one reader of each site, and not one worker.
- **`query.placement=range`** is the step toward it: all summaries have the same runs of 4 Mb, so sites that share their readers share the worker for
  a variant. It is off by default, because that worker then does all of a query's work serially, and all work for a hot gene.
- **A large site has more readers.** Groups had one size, which assumes equal sites. In `consortium` one site has 41% of the resident bytes, so three
  workers held it however many there were. A group now also grows with the site's share of all caps.

- **All summaries of a site share their ranges,** so a probe needs one reader of each site, and one call for each worker.
- **A new copy inherits** the head and the age of the confirmation from the site's other readers (`FetchHead`), so it also loads during an outage.

## By range or by site

Uniform variants with resident counts at 1,000 a second for 6 s, 8 workers and one coordinator, one run each on a busy machine. The CPU time includes idle time.

```sh
fedvar bench --federation F --scenario interactive --resident --mix variants --hot-percent 0 --rate 1000 --duration-s 6 --workers 8 --coordinators 1 --seed 5 TUNING
```

| Placement | `TUNING` | `consortium`, 30 sites: CPU ms; p99 ms | `full --scale 0.05` |
| --- | --- | --- | --- |
| Ranges within a site's readers (default) | | 2.02; 14 | 2.26; 15 |
| By site | `--tuning query.placement=site` | 2.20; 15 | 2.54; 17 |
| By range over all workers, as designed | `--tuning query.placement=range --tuning storage.readers_per_site=8` | 1.43; 15 | 1.61; 16 |

One worker for a variant saves 29%, and the saving grows with the number of workers. It is not the default: every worker must then read every site, which a cap of 4 does not
allow, and one worker lists all rows of a region, which is 0.3 s of CPU on `consortium`. Regions were not compared by measurement. Holders that are not readers would lift the
first limit. They are the next step for a cluster of more than about ten workers.

## A worker's loss

`fedvar bench --scenario worker-killed,worker-restarted --rate 2000 --duration-s 38 --scan-count 0 --cache-mib 3200` on `full --scale 0.05`, on a busy machine, one run each.
None of 75,720 answers was busy or partial. The usual second had a p99 of 170 ms, and the worst one 374 ms (killed) and 480 ms (restarted), against a target of 300.

## Not built

- More copies of hot ranges. Hot blocks at the coordinators take that load.
- One confirmation for all readers. Each confirms by itself, which is three times the necessary requests.
