# An independent fault check after the work on capacity, tails and recovery

Since `a78ae17`, rows are packed and can be summed at the workers, lists are answered in runs, Raft appends overlap, more damaged
majorities are repaired, and permits have new uses. Each is a new way to break one of [the promises of the previous
check](fault-check-segments.md#the-promises). This check used those, and two more: a backup holds every token change and audit record
that was acknowledged before it, and a revoked token stops working at once.

The checker wrote none of the service's code. The Python harness is not in the repository.

## Method

Real processes ran on loopback, on 8 cores of a loaded machine, with release builds without LTO and data directories in memory.

| Part | Content |
| --- | --- |
| Cluster | 3 coordinators, 4 workers, 12 sites. `cache_ttl_s` is 7, 8 or 300, and in one run of each commit 0 at six sites. Three caps are 6 (nginx, reloaded every 1 to 6 s), 12 and 16 (TLS at a round trip of 40 ms, for spare connections). |
| Data | `hospitals --scale 0.25 --people-scale 0.02`, with a new seed for each commit. Six of 13 datasets switch between withdrawals, a summary of half the files, an access group and deletion; one also uses its source files. |
| Load | 120 queries/s for 60 to 110 s, 70% at three genes, and two floods of 400 clients. All kinds and targets, with lists of up to 2,000 variants. 20% have a timeout of 0.05 to 2 s, about 9% get a cancellation, and 8% are sent twice at once. |
| Nodes | Kills, SIGTERMs, pauses of up to 13 s, and series of short pauses that cause hedges. Coordinators also get empty and older disks, damaged segments, and a damaged log or state at two of them. |
| Sites | Pauses, hangs, 503, 404, closed ports, bad responses, and overwritten summaries. |
| Oracles | Each result and interim result must equal that of a fault-free `a78ae17` without caches, keys or hot blocks, over the complete sites, for some dataset versions that were current during the query. The carriers and alleles of SNVs in unfiltered queries must also equal a count over `bcftools query`. |
| Afterwards | Every ID and the audit log are read at every coordinator, two backups taken under load are restored, and disks and logs are searched for sample names. |

Rows were summed at the workers in all runs of `0791c62`, and in all but one run of each later commit. Moving each catalog change 1 s
earlier in a record gives 623 violations in 4,000 queries, so the check notices a stale answer.

## Results

| Commit | Runs | Complete; partial; cancelled | Faults of coordinators; workers; sites | Catalog changes | Violations | `history run`, 300 s: seed; queries; node faults; violations |
| --- | --- | --- | --- | --- | --- | --- |
| `0791c62` | 3 | 30,992; 9,369; 1,543 | 21; 38; 34 | 125 | 0 | 6119; 12,890; 61; 0 |
| `c05b575` | 4 | 35,299; 14,738; 1,720 | 20; 39; 41 | 148 | 0 | 7229; 12,855; 49; 0 |
| `dfb8ebd` | 3 | 25,898; 14,524; 1,537 | 22; 32; 35 | 116 | 0 | 8339; 12,676; 61; 0 |

Findings 1 to 3 below are not counted as violations. The runs of `dfb8ebd` had 5,277 answers from hot blocks, 985,821 lookups in
resident keys, 1,634,372 checked rows and 1,337,239 comparisons with bcftools.

| Directed check, on `dfb8ebd` | Result |
| --- | --- |
| 60 clusters are killed. Two coordinators get damaged logs, states or position files, or an older or empty disk; the third may lag. | 52 serve with every acknowledged write. 8 give 503, each with a lagging third. 120 trials on the earlier commits lost nothing either. |
| Counts at and beside powers of two up to 65,536, half calls, and indels of 1 to 36 bases, against arithmetic | 49,917 rows and entries, all right |
| Lists of up to about 30,000 variants, and long regions, on 40 sites of `hospitals`, each during a worker's kill or pause | 276,203 entries and 66,005 rows, equal to those of `a78ae17` |
| A site reads a request, closes in order (plain, half-closed, TLS with and without `close_notify`) and works on | 155 closes; at most 6 reads at a cap of 6 |
| nginx with `limit_conn` 6, reloaded 125 times in 25 s | No refusal in 5,890 reads. With `limit_conn` 3, `c05b575` got 262. |
| A site closes on, or hangs for, all three of its readers among six workers | The cap held, and no answer was wrong. Queries that began over 1.4 s later were complete. |

## Findings

1. **A partial answer with `max_carrier_frequency` can depend on an incomplete site.** A site that fails after the frequencies were
   computed stays in them: one row showed 0.11 under a limit of 0.05. `docs/questions.md` now says so. The oracle cannot know those
   sites, so the few partial and interim answers of this kind that differed are unchecked.
2. **A dataset summary that is overwritten at the same size stays confirmed past `cache_ttl_s`,** because its ETag is not compared. On
   `dfb8ebd`, 331 answers used such a site, all exact for the registered version. Reading a page, another size or a 404 makes the site
   incomplete. `docs/promises.md` now says so.
3. The frequencies of an interim result can differ from the final ones in the last digit.
4. By reading, then reproduced: two records `<DUP>,<DUP>` at one position, each called `1/2` and each with one ALT that a filter leaves
   out, give 2 alleles in place of 1. `docs/promises.md` states that limit.

## Wrong guesses

- bcftools' `GT="alt"` omits `./1`, so the oracle first lacked half calls.
- `a78ae17` gives a site `exists: false` for a list although its dataset lacks one entry's contig; later commits give `null`. An answer
  that differs from `a78ae17` is therefore compared with the checked commit without faults or caches. Only this field needed that.
- A dataset without a contig is named as uncovered also while its site is incomplete, and its paused site is complete for that contig.
  The catalog alone decides both. The first check rejected them.

## Changes to the fault tests and the driver, `a78ae17` to `dfb8ebd`

| Where | Change |
| --- | --- |
| `queue_delay_limits_the_flooding_users_before_their_queries_are_planned` | **Weakened** by `a2ac143`, from a queue delay of 200 ms to 30 ms. Restoring 200 ms exposed a fault: floods alone could lower the common limit to 32. `2eb1b1c` fixes it and runs both delays. The floor on a flood's admitted queries is lower than before, by design. |
| The driver's overload scenario | Obeys `Retry-After`, as the command line does, and has three times the request slots. Its figures are not comparable with earlier ones. |
| `tests/upgrade` | A new comparison of answers ignores the wording of an entry's error. |
| The simulation and the history check | Have more kinds of faults, so an earlier seed gives another schedule. |

No other changed fault test or checker became less strict.

## Not covered

Real power loss and `fsync`; separate machines; five voters; expiry, erasure, `--force-new-cluster` and upgrades; full disks; Beacon;
more than 40 sites; thousands of queries a second. Partitions, hung disks, clock steps and membership changes occurred only in
`fedvar history`. Overlapped appends, spare connections, summed replies and half-loaded keys had their conditions, but were not counted.
