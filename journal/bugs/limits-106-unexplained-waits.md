# Four waits that the measurements of 0.4 did not explain

The runs here used release 0.4 on `demo` with 12 sites and 4 workers, on 32 shared cores at a load average of 80 to 100. Each is one run.

## A small query's second pass outlasted its timeout: fixed

**Cause.** The default of 10 s follows from the first pass. Under other sites' long deletions, a site with reference blocks is read again at each deletion's start, which can be
all of its files from the first deletion on. That is the rest of [outage-18](outage-18-reads-below-long-deletions.md). The healthy site ended incomplete on a busy machine.

**Fix.** The sites of a second pass get the default timeout once more for each position, and at most 600 s. All other sites keep their deadline, an explicit `timeout_s` is not extended, and
a site that hangs or is slow is given up as before.

| Option | Outcome |
| --- | --- |
| Count the second pass in the plan | Not possible: only the first pass shows the deletions. |
| Extend the deadline while tasks end | Rejected. One task can hold all of a dataset's files. |
| Extend it for every site | Rejected. A site without a reader would delay the answer for minutes. |

**Cost.** If a site loses all of its readers during a second pass, the query waits that long. The reads stay in the interactive class.

**Test.** `default_timeout_does_not_count_the_second_pass`.

## Half of the queries waited 86 s on a starved machine: not reproduced

The suspect was that timed-out appends fall back to Raft, and so prolong an overload. That run preceded the [admission window](../admission.md).

| Trial, at 300 queries/s | Result |
| --- | --- |
| All nodes on one shared core, for 35 s | 8,216 busy, 2,386 complete, none partial. The run ended 0.8 s after its schedule. |
| Each coordinator stopped for 0.1 to 1.5 s at a time, and 93% of the time, for 20 s | 4 elections, 2,493 busy and 8 partial. The longest waits, of about 22 s, ended with the stops. The next second had a p99 of 39 ms. |

So a query can wait for as long as its coordinators are starved, but nothing prolonged the wait. Whether appends took Raft's path in the second trial was not traced.

## A killed worker left the p99 above 1 s: not reproduced

| Rate | p99 before the kill | Worst second | Afterwards |
| --- | --- | --- | --- |
| 120/s | 217 to 275 ms | 556 ms | 237 to 275 ms from the third second |
| 250/s | 243 to 333 ms | 419 ms | 247 to 311 ms; 241 to 348 ms in a run without the kill |
| 600/s | Over 5 s, and half were busy | | The machine was overloaded without the kill. |

The original run had 3,600 queries/s on `full`, which needs the whole machine. The likely cause there is capacity: the other workers take the lost one's work with cold caches, and its permits stay in
quarantine for 73 s. That is a guess.

## A site that takes 3 s a read delays uncached queries by 4 to 8 s: reproduced, and kept

At 100 queries/s, the p99 during the fault was 7.3 s, and all 4,398 answers were complete. One read takes 3 s, and a read may wait 1.5 s for its permit, which gives the 4.5 s of the
original run. Two dependent reads give 6 to 7.5 s; that this explains the rest is inferred from the sums. No answer that includes the site can come sooner than its reads.

The only faster answer omits the site, although it answers and its permits keep up. That would turn complete answers into partial ones. A client that prefers speed has `interim` and `timeout_s`.

## The killed worker at full size

[Later runs](../overload-of-cores.md#the-other-requirements-of-the-limits) on `full` reproduced a p99 above 1 s: for one second at 3,600 queries/s, and for eight at 4,800, where one site's limit also refused 1,272. It is not fixed.

**The cause of the busy responses is the stalling site's cap.** 2% of its reads hold a permit for 8 s, so a read there costs five times the permit time of any other site's, and its permits
[allow about 10,900 queries a second](../hot-blocks.md) with warm caches and no scans. The kill comes 2 s into a wave of scans. It puts a third of the permits into quarantine, and a third of the cached data must be read again.

A tenth of that load shows it: `full` with 4 sites at a tenth of the genome, 3 workers, 480 queries a second, 20 scans and a cap of 30 at the stalling site. Each is one run, at a load average of 140.

| Run | Busy, of 21,516 | p99 after the kill |
| --- | --- | --- |
| A kill, and 300 MiB of caches | 919, of which 629 after it | Infinite until the end, 13 s later |
| No kill | 26 | 1 to 4 s, or infinite |
| A kill, and no stalls | 0 | At most 0.6 s |
| A kill, and all data resident | 0 | 1 to 2.6 s for 10 s |
| The same without stalls | 0 | 1.1 to 2.5 s for 4 s, then 0.3 s |

No answer was partial, and no read above a cap. In the last two runs the survivors load the lost worker's resident data, which is the likely cause of their p99.

| Option | Verdict |
| --- | --- |
| Reuse the killed worker's permits sooner | Its stalled reads can still run at the site. The cap is unconditional. |
| Assign the spare tenth during a quarantine | A sixth more permits, and none for a successor if a second reader fails within 73 s. |
| More readers for each site | The lost share falls from a third to a quarter with four, and each site's connections and cached indexes grow by a third. Not tried. |

So it is not fixed. A site that needs more than two thirds of its permits refuses the excess for one quarantine. A small, true `max_read_duration_s` shortens that.
