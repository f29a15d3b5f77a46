# One circuit breaker for objects and sites

## Problem

Four detectors (`health`, `losses`, `stalls`, `first_reads`) each paced one kind of fault, and each had exceptions for the others. None ended a read. So a site that answered 503
cost every uncached query ten attempts at each of three readers, 9.8 s. A hang was given up after 11 s, and only if the detectors agreed on a "silence". A site that
took 3 s a read looked congested, and half of the queries were refused.

`site-health.md` had rejected a breaker, because a worker knows neither the query's timeout nor whether it is cut off itself. The answer is to fail the *read* at the worker, with
the length of the outage in the error, and to leave the decision to the coordinator. A query with `timeout_s` repeats the task until then.

## Design

A breaker holds the requests that began after its key's latest data. Everything follows from their number, their permits and their age: a limit (three quarters of the usable
permits), suspicion (only trials and probes), and opening (reads fail). The site's breaker ignores an object once the site has returned other data after that object's fault.

| Choice | Alternative | Why |
| --- | --- | --- |
| Count since the latest data | A failure ratio over a window | A hung request has no outcome for 30 s, and a ratio needs samples that a small site lacks. A site that fails 90% of its requests never opens; retries handle it as before. |
| Open after 3.5 s | At the first suspicion, 0.6 s | A restart of nginx, or a site that takes 3 s, must fail no read. The target allows 5 s. |
| Reads in flight fail too | Only new ones | Tasks share reads and version checks, so they would join one that hangs for 30 s. The request keeps its permit, and its late data closes the breaker. |
| The delay grows by twice the lesser of the key's last two latencies | The site's median | One file on a cold tier would never be read: each read would fail before its response. The latest latency alone is raised by every stall. |
| Reads are the trials while failures are free | Only timed probes | The first query after a short outage is then complete. The interval is a fiftieth of the outage. |
| A slow site sheds a read by its expected wait for a permit | Shed when no permit is free | An idle slow site with 3 permits would lose a query of 8 reads. |
| Scans wait 30 s at an open breaker | Fail at once | A registration or a scan would lose its work to a blip. |

The dispatcher's timer for silent sites (350 ms, plus terms for lists and queues) is gone: a task either answers from memory or fails.

## What failed

All runs are the tests of `fedvar-storage`, in virtual time.

1. **A small limit for healthy keys.** The first version let an object take a quarter of the permits before its first response, and a site a third. That leaves more for probes, but a burst of 15 reads
   at a site 150 ms away took two round trips. The quarter now applies only to hedges and after a loss, and the probes divide what a fault has really left.
2. **A retry for every failing object whenever the site closed.** Beside five hung files, the probe of a healthy one closed the site, the retries lost five more permits, and the site opened again.
   Now a healthy object's data allows one retry, and only a failing object's data allows all.
3. **Exempting known healthy objects while many fail.** Each healthy read closed the site, and the next faulty object lost a permit: 90 were gone in seconds. Reverted. A third breaker for
   "objects without recent data" would serve both, but it needs its own share of the turns. Not built.
4. **A floor of a quarter under the number of probes.** At a cap of 20, a burst of 502s left one permit to each reader, the schedule assumed two, and nobody probed for 34 s.

5. **No retry of a lost request at three usable permits.** With 502 for 2% of the requests at a cap of 40, 2,136 of 21,000 reads failed, above the tested tenth. One retry, while earlier losses
   will return their permits first, gives 2,032. Most of the rest is the cap's own limit: 8.6 of 12 permits are withheld on average.

## Result

`fedvar bench --scenario site-unavailable`, `site-slow` and `site-hung` at `0a1ebfa1`: `full --scale 0.25`, 400 queries/s with scans, 32 idle cores, a fault from second 12 to 32, one run each.
No run had a busy response, a wrong answer or a read above a cap.

| The site | p99 of the answers that lack it, in the first 5 s; then | Partial in the next 15 s, of about 5,250 | Partial in the 5 s after the recovery; later |
| --- | --- | --- | --- |
| answers 503 | 3,903 ms; 233 ms | 704 | 1; 0 |
| hangs | 3,873 ms; 215 ms | 731 | 18; 0 |
| takes 3 s a read | none; 214 ms | 40. The others that need it wait, with a p99 of 4.5 s. | 0; 0 |

At `0678595`, each uncached query waited 9.8 s for the first, and half were refused for the last. The hung site had at most 164 of its 300 permits in use.

On `full --scale 0.05` and a busy machine, the same rows gave 366, 427 and 657 ms after the first 5 s, again with no busy response and no partial answer from 1 s after the recovery. The seconds before
the wave of scans at second 30 had a p99 of at most 220 ms with a 503 or a hang.

## What remains

The two cases of outage-20 have no solution that keeps the cap: a reader with one permit cannot try a file without risking it, and a fault that meets every permit in flight takes them all.
Leaving one permit unused would cost a reader of two permits half of its throughput. `docs/cap.md` has the formula.

A site's latency is the time to the response's head. On a first-in, first-out link, the readers' own demand can raise it, and the site then counts as slow instead of congested.

## Second reading of the looser tests

`e6195ef6` had loosened tests to fit the breakers, and `5250f6fd` had deleted the tests of three limits. The deletions were right: those limits no longer exist. The exact permit counts, all eight
hung files and the 503 of a site's move are restored, and pass.

Two restored tests of hung files failed, which was a regression: after two files had hung, three further ones took all of a reader's 12 permits. Two hung objects with three quarters of the permits now count as many, and 10 are
lost, where the former detectors lost 9. Forbidding the last hedge, or counting two objects with errors as many, each broke another test.

Both tests now have their original form, and pass. A trace showed the tenth permit: the retry that follows an answered probe. Three rules changed:

| Rule | Why not more |
| --- | --- |
| No such retry while overdue objects hold half of the permits, unless the fault was the site's | |
| No hedge then, if fewer than 9 permits are usable | Without that bound, the fourth of eight hung files opened after 10 s in place of 3.5 s, because its hedges are its evidence. |
| Two hung objects count as many at two thirds of the permits | `healthy_file_is_read_while_hung_files_hold_two_thirds_of_the_permits` shows that a healthy file is still read. |
