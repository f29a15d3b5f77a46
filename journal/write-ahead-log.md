# A write-ahead log in front of Raft

## Problem

A query that ends at once still needs two rounds through the Raft leader (the barrier and the commit) and an append to a segment.
That costs 4.6 ms of CPU at 400 queries/s and 0.72 ms at 4,000, every voter syncs every batch, and an election stops every coordinator.

## Options

| Option | Verdict |
| --- | --- |
| Larger batches in today's path | Not built or measured. A round costs about 4 ms of CPU, so by calculation 1 ms a query at 400/s needs a wait of 30 ms. Elections still stop all queries. |
| Segments that are valid without Raft, with fences and seals | One write, but the length of a segment is then unknown to the ledger. Repair, rewrites, extra copies, the quota, listings and the index all depend on it. |
| An owner for each idempotency key | Forwards two thirds of the queries, and waits for an election when the owner dies. |
| A short log before today's path, as the witnesses of CURP | Chosen. A small result is written twice, but segments, indexes, releases, erasures and the formats of 0.3 do not change. |

## Protocol

**Epoch.** The manifest has at most one epoch: a random ID, its *holders* (the live voters, each with its process incarnation), and
the write quorum size W: a majority of all voters, or all holders but one if that is more (2 of 3, 4 of 5). A read quorum is `holders - W + 1`. Raft commands open, fence and close it.
A holder is *intact* while the listed incarnation runs. Only an intact holder accepts records, and it keeps them in memory and in a
file, so its "I lack this record" is true whatever its disk does. Without an open epoch, every query takes today's path.

**Barrier.** A submission starts on the local catalog. After it has arrived, its coordinator reads its applied index, and a majority of the
voters (of its applied membership) confirms that their logs have no later entry, committed or not, other than a clock update or a change of the
manifest. Only a voter that has caught up since its start confirms. If one does not, or this node is not ready or its ledger time lags, it passes the Raft
barrier. If the catalog has then changed, the query starts again. So does one whose idempotency key a holder knows, after a survey, so that
a repeated submission reads no site. That is only an optimization.

**Provisional records.** The query's first append carries that index, and is its barrier. A holder that cannot confirm it refuses the
provisional records. An audit record counts as confirmed once the replies are a majority. A result is accepted only by a holder that is a
majority together with the writer, because a survey can commit what one holder has. So with more than three voters, and at a non-voter, a
separate barrier precedes a result. Errors, running queries and large results take that barrier too. A result whose append failed
may have been accepted, so the run on a later catalog draws another ID.

**Append.** A record is a finished query with a small result, or an audit record.
The writer picks W holders, itself first, and sends each the batch with the epoch, the set of those holders and a sequence number.
A record with a key needs the writer in that set, so a non-voter commits such queries through Raft. The writer claims the keys first and
accepts last: until the others have synced the batch, no survey finds its copy. A holder refuses the batch if it is not intact or knows of a fence. It refuses a record whose key is locked, is in its
manifest, or belongs to another of its records. A record is acknowledged once all W have synced it.
After a failure the writer tries another set, and after a fence it waits up to 1 s for the next epoch. After a refusal the query takes today's path.

**Checkpoint.** Twice a second, a writer commits its acknowledged records through today's path, in which the first ID wins, and then
raises its sequence number in the manifest. A holder drops a record when its own manifest has that number, and then deletes the file.

**Survey.** It asks all holders for the records with an ID, a key or an owner, or for all. It ends when a read quorum of intact holders
has replied, or all holders that are members and not declared lost have; a restarted one replies from its files. The surveyor
commits what it finds, and passes a Raft barrier. If another epoch has been opened by then, it starts again.
A 404, a listing and an audit page follow a survey. So does every Raft commit of a new query with a key.

**Keys.** A survey for a key locks it at each holder that replies, in memory, until the manifest has the key or the epoch ends.
A record is a *candidate* unless each of its sets has a holder that is intact and lacks it. With no candidate the surveyor proposes its own
query, with one it proposes that, and with several it waits for more replies. If all have replied, it passes a barrier, drops what is
checkpointed, and proposes any candidate (invariant 8).
Such a proposal names the epoch, and Raft rejects it once a later one has been opened.

**Closing.** The leader fences an epoch when a holder has restarted or is no voter, a live voter is no holder, or fewer than W are live. So does a holder with a
record that no checkpoint has removed for 10 s, and a restarted node. That node then surveys all records, which makes each holder that replies refuse further
batches, commits them, closes the epoch and opens the next. A restarted node is not ready, and a member is not removed, until the epoch
with its former incarnation is closed.

## Invariants

1. An acknowledged record is in the manifest or synced at W holders. It leaves a holder only after that holder has applied its commit.
2. A survey finds every record that was acknowledged before it began and is not in the manifest. An intact read quorum meets every
   write quorum. If all reply, fewer than W have lost their disks.
3. After the survey of a closing, no record can be acknowledged that it did not find: each write quorum has a holder that replied.
   A holder that lost its disk during an append cannot hide it, because that holder is not intact, and the others are fenced.
4. Of the queries with one key, at most one is acknowledged or committed. Two write quorums share a holder, which takes only the first.
   A proposal follows a lock at a read quorum, so no other record can become acknowledged in that epoch, and it cannot commit in a later one.
5. Every result that a holder lists was planned on a catalog that a majority confirmed after its request arrived. So committing an unacknowledged one is
   as harmless as a commit after a timeout is today.
6. The barrier sees each acknowledged change. The first such entry that this node has not applied was committed under this node's
   membership or the next one, whose quorums intersect, and the restart rule has restored it to a voter that lost it.
7. A holder whose replica was reloaded from an older state accepts nothing until it has applied as much as before.
8. If a query is acknowledged, no holder lists a rival for its key above the checkpoints. At most one holder is outside its quorum.
   Each holder inside refuses the rival, and does not send it either, because a writer claims first. So the rival's writer is the one
   outside, and it lists nothing that the others refused. The proof uses no disk, so any minority can be lost.

No step compares clocks. Timeouts only select holders, start a closing or fall back to Raft.

## Second reading

The reader found no flaw in the quorums, and raised these cases.

| Case | Answer |
| --- | --- |
| A late checkpoint commits a query again after its release, erasure or expiry | Every commit of a record names its epoch. A released or erased query keeps its index entry, so the first ID still wins. A record has its finish time, so one that returns after its expiry is expired. A batch with an erased site reopens the erasure, as today. |
| A holder misses the keys of the previous epoch | It accepts only for the epoch in its own manifest, which has then applied the closing. |
| Old and damaged files | A file's name has its epoch, and others are ignored and deleted. A restarted holder's lack of a record is never evidence. |
| A write or a sync fails | That batch is refused and the next one starts a new file. The holder stays intact, because only its memory is evidence. |
| Backups and forced clusters | They read audit pages, which follow a survey. After `--force-new-cluster`, the former holders are no members, so the survivor's files close the epoch. |
| Locks of abandoned proposals | A lock that is 60 s old fences the epoch. |
| Compaction and snapshots | A voter reports at least its last purged index, and its applied index if that is beyond its log. User removals are catalog entries. Erasures count too. |
| The file format | Its frames are those of segments, with their version and checksum, and a new kind. |

## What it does not change

Running and waiting queries, their endings, cancellations, takeovers, releases and erasures stay in Raft, as do large results. A release
reads its query first, which commits it. The quota lags by one checkpoint, so a user near it takes today's path. An erasure is pending
while a log file has a record of the site.

Writes continue during an election, but for at most the 3 s after which a node without a leader stops being ready.

## What went wrong

The first version chose holders by latency alone, synced them all at once, and gave a key 410 if two candidates were left. I had
taken that for a triple fault. The simulation found it twice in its first long run:

| Seed's faults | Result | Cause |
| --- | --- | --- |
| One holder restarted while two writers sent it one key | Two IDs for the key | As far as the log shows, neither writer was in its own set, so nothing disproved either record. Both were committed without the key, and each writer found its own ID. |
| Not traced | 410 for a key | Presumably the same rule, which a power loss of all nodes during two such appends reaches without any lost disk. |

Putting the writer in the set and syncing it last fixed both, at the price of two syncs in sequence.

A third reading found two more flaws in the rule that followed, which ranked rivals by their writers' copies.

| Voters | Case | Result |
| --- | --- | --- |
| 5 | The acknowledged record's writer and the only holder that both quorums of 3 share lose their disks. | Either query got the key. This was known, and was an exception to promise 4. |
| 3 | B is acknowledged by b and c. Writer a sends its rival A to b, which loses its disk before it replies. | While a's call hung, its copy of A outranked c's copy of B, whose writer had no evidence. One lost disk sufficed. Found by reading; no seed showed it. |

| Option | Verdict |
| --- | --- |
| Keys take Raft's path above three voters | Every client sends keys by default, so five voters would have no log. It leaves the second flaw. |
| A second round that marks the chosen record on a majority | Doubles the calls and syncs. |
| Quorums that share more holders than can be lost, as in Fast Paxos | Whole, but the rule must still compare rivals. |
| All holders but one, and the writer lists last | Chosen. Rivals of an acknowledged query no longer exist, which deleted the ranking, the abandoned records and the commit without a key. |

Five voters now sync a batch on four disks instead of three, and change the epoch when two are down.

**The untraced 410** was no loss. Before 5911ae16, a survey that left two candidates committed a placeholder under the key and released
it, on purpose, so that the key gave 410; both queries kept their IDs. That was the only code of the log that released anything, and it is
gone. A key can now give 410 only after a release, an erasure, or the loss of every copy of a segment or an index. The seed itself was not replayed.

The scenario `keys` takes the disks of a minority, and the power of most others, within 10 ms of the first answer to a contested key.
The former rule passed its first 37 seeds with 411 such faults. By our estimate only one in a thousand of them met the known flaw.

The cached quota, which keeps a user near it out of the log, was at first taken before a starting node knew the others' settings.

## Tests

A seed of the scenario `commits` has about 200 queries, and takes 0.9 s of CPU in an optimized build and 8 s in a debug build. Its profile is flat.
At 6befb845, 2,900 new seeds passed (`commits --seed 110000 --seed-count 2900`). **The aim of 10,000 is missed**, for lack of CPU time. That build had the
removals below behind an environment variable, which was unset. Before the restart rule's fix, 1,400 others passed, with 60 of `keys` and 24 each of `queries` and `removals`.

Each of these removals was run on the protocol with provisional records. The seeds of the last five rows pass without their removal, or with another one.

| Removed | Failing seeds |
| --- | --- |
| The read quorum of a survey (one reply suffices) | 24 of 24 |
| A holder's check of the key | 24 of 24 |
| The lock of a key | 22 of 24 |
| The sync | 14 of 24 |
| The separate barrier's comparison of indexes | 3 of 24 |
| The distinction of restarted holders | 2 of 24 |
| The catalog check of an append, at the holder and the writer | 1 of 24 |
| That check at the holder alone | 0 of 24. It needs a survey between the holder's reply and the writer's verdict. |
| The fence | 3 of 200 |

The fence at first failed none of 120 seeds, because a writer usually applies it before a survey ends. So `commits` gained a fault that restarts
one voter while another one's ledger hangs. The only failure of those 120 also occurred with the fence, and was a flaw of the [restart rule](restart-rule.md#what-went-wrong).

A history run of 150 s after the fix, with 6,616 queries, cuts, a hung and a slow disk and a flipped bit, had no violation. It had no emptied
disk or power loss.

## Measurements

`fedvar bench --scenario hot-variants --duration-s 14 --idle-s 3` on `full` at `--scale 0.02 --people-per-site 2000`, with and without
`--tuning results.uses_wal=false`. The build had no LTO, and the 32 cores had a load average of 60 to 100. These are single runs, two with
the log at 400/s. CPU is in ms a query.

| Rate | Log | Coordinators | Workers | Service, steady | Target | p99 ms, steady |
| --- | --- | --- | --- | --- | --- | --- |
| 400/s | off | 3.80 | 0.95 | 4.41 | | 59 |
| 400/s | on | 2.52; 2.55 | 1.06; 1.13 | 2.94; 3.02 | 1.0 | 47; 51 |
| 4,000/s | off | 1.28 | 0.58 | 1.81 | | 331 |
| 4,000/s | on | 1.23 | 0.60 | 1.80 | 0.15 | 51 |

**Both targets are missed.** The log saves a third at 400/s, and nothing measurable at 4,000/s, where Raft's rounds were already shared.
The workers' share suggests that hot blocks did not answer these queries. Then each also wrote an audit record and made calls to workers, which
would be most of the cost. [A later profile](request-cost.md) confirmed that hot blocks declined them. An earlier commit on a federation of scale 0.05 took 3.5 ms at 400/s.

With `--rate 1000 --duration-s 35 --fault kill:leader,at=20` on `full` at `--scale 0.05`, the p99 at the other coordinators was 57 ms in the 10 s
after the kill, and 42 ms after that. The target is 250 ms. No query was busy, wrong or lost. This is one run, at a load average of 85.
An earlier run at 300/s shared its CPU time with a compiler at a load average of 200, and collapsed before the kill: half of the queries waited 86 s, and none
was wrong or lost. I did not trace it. An append that times out takes Raft's path with a survey for each key, which may prolong an overload.
