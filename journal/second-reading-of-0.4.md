# The second reading of 0.4

A test may be replaced only by one as strict, and somebody who did not write the change checks that. These changes had no such reader.

## Tests

| Commit | Verdict | Reason, and what was done |
| --- | --- | --- |
| `2290f4aa` | Rightly changed | Three offsets each grow by a byte. The equality for 200 and 8,000 lines remains. |
| `552782bb` | Weaker; restored | A late reply after a hedge can also count twice without sums, so that test is back. `>=` on the repeated tasks is now an equality. |
| `806a27ea` | Weaker in one assertion; restored | The tests of leases and of the second run went with their mechanisms, and a waiting query is shown to store under 64 KiB. One exact `variant_count` had become "greater than". |
| `64c79064` | As strict | The expected failure passes within 3 s instead of 10, and also with 39 slow sites. |
| `eb3bf141` | Changes no test | `e3ccc70e` and `648d478f` add the window's tests. |
| `ec614fd6` | As strict | The workload only continues. The assertion and the faults are the same. |
| `1683283a` | Weaker; restored | The old test showed that a first run's sites are audited. That run now has no record, and nothing showed that it reads no site. A second new assertion fails if the holder accepts a stale result, which no seed had detected. |
| `ad58919a` | Weaker; restored | The deleted test of keys had distances of 2^33, symbolic and other alleles, and all bits. Its successors have 1,500 bases of small variants. The chunk has such a test again. |
| `45ef6f7a` | Rightly changed | Equal rows now take almost no memory, so counts that must not fit need varied ones. |
| `e17b4078` | As strict | The test of the packed limits moved. That of batches tries every split and truncation. |
| `494a111e` | Stricter | The old test expected a withdrawn person to be counted. |
| `eca91617`, `6d43a9b5` | Rightly changed | The skip applies only to the new columns `Chr` and `Pos` without titles. A bare number there has no role, as the manual says. |
| `2a912eca` | Weaker; partly restored | Losing a state and its checkpoint beside another disk is outside the promises. But a node's later damages all counted so, even with a new checkpoint. Now only the loss of the only copy does. |

A search for deleted tests found three further commits:

| Commit | Verdict | Reason |
| --- | --- | --- |
| `62f08ba3` | Rightly changed | Its quorums exclude the two deleted cases, and the new test tries every minority of 3 to 7 holders. |
| `313ebe19` | As strict | A random comparison with plain counts replaces a unit test. |
| `e3ccc70e`, `35c79eef` | Weaker than the tests of the former detectors; not restored | Beside hung files, a read may get one hedge, and 10 of 12 permits are taken instead of 9. The [breaker](circuit-breaker.md) needs the tenth to find an object that answers. It costs time, and breaks no promise. |

## Models and rules

| Commit | Verdict | Reason |
| --- | --- | --- |
| `fb8d83f4` | Rightly changed | Null counts are the rule of `filter`. Under `pass_only`, the design keeps `filtered_carrier_count`. The model now compares numbers where it expected null. |
| `81bd1eac` | Rightly changed | A block is a call only for the types that its file covers. |
| `1c652c94` | As strict | The cache has the key that the periodic variants already have, and only selects the subsets whose carriers are then counted. |
| `a3a5fe58` | Rightly changed | DP, GQ and MIN_DP have one value by the specification. `12,0` has reads, and `0,12` stays missing. It had no test; `depth-with-several-values` is one. |
| `f5543557` | No name is disclosed | See below. |

**File identities without a key.** The key was always in the same record as the hashes, so it stopped no guess. An identity also hashes the file's size and the
digest of its index, so a guessed path does not give it. Only `GET /v1/backup` returns the record.
A reader of the catalog or of a backup can now see that two summaries have the same file, without learning whose it is. Datasets of files show that in plain text.
The hashes of paths beside the identities can be guessed, as before, and the stewards' guide says so.

## Later changes

These are all changes of an existing test, a model or a rule from `74653989` to `505511f8`. They were read, and not run again.

| Commit | Verdict | Reason |
| --- | --- | --- |
| `87ddf60a`, `b8f49400` | Rightly changed | Both count fewer people as called. The first follows the manual. The second changes the service, the model and the manual together, and has a test of its own. |
| `5f362f5e` | Rightly changed | The person of an empty gVCF is missing, with or without targets. The model of `b8f49400` had lost that; two seeds showed it, and this reading did not. |
| `b562b4d0`, `87c48b78` | Rightly changed | The naive model follows the wider rule for composites. The oracle of true haplotypes, which shares nothing with it, is unchanged and has more seeds. |
| `72baf6c0`, `7308efce`, `683f60d1` | Stricter | Each turns an "absent" into an inconclusive answer. |
| `57dcc4d2`, `c29059ad`, `9180ae15` | Rightly changed | The model gains flanks and long runs. Where it follows the service, the manual was silent, and only reasons or a dataset's entry differ. |
| `5efe6ae5` | Rightly changed | A possible interval before the region no longer makes `records` differ from `count`. |
| `6fd00614` | Rightly changed | With `pass_only`, `all` can now be "absent" beside a present entry's failing calls in another dataset. The same people in one dataset gave that answer already. |
| `59458301` | Looser, rightly | An erasure may remove a query whose earlier plan had the site, because the audit record has the sites of every plan. |
| `06d1b125`, `749d8392`, `774b362e`, `c85a42b1`, `cf12dbf2`, `787b859b`, `15e2322c` | As strict or stricter | They add checks, or move them. The expected failure of outage-22 is a new test. |
| `1b4aae07` | Rightly changed | The load is the same. Latencies from before and after it are not comparable above 1,500 queries/s. |
| `6594a855` | Narrows a promise's text, and not the behavior | The limit of six variants was in the reference, and is now among the assumptions. |

## The conformance suite

| Path | How it is reached | Steps that it answered |
| --- | --- | --- |
| Default settings, files | | 158 of 158 present variants, from windows or hot blocks |
| Default settings, summaries | | 105 of 155, from probes or hot blocks |
| Hot blocks that answer probes | Resident counts, and a block after one query | 98 of 155 |
| Stored parts | `query.ends_from_stored_parts` | All |
| Stale data | A TTL of 20 ms, and an outage after each case | 148 of 155 |
| Spilled rows | `query.row_buffer_kib=0` also spills the last batch | 62 of 72 present regions |
| Stored region sums | Already in the path of probes; the least share rose from 20% to 45% | 44 of 74 |
| Summed counts and common sums | `worker.min_common_carrier_count=1` | 93 of 155 annotations |

No case had a wrong answer. The stored parts of watches, and stale resident data, which needs a TTL of 6 s, have only their own tests.

| Option | Outcome |
| --- | --- |
| A paused site, to make a query store its parts | Rejected. Its dataset changes the expected answer, and each round waits 1 to 3 s. |
| An outage by 503 | Each query with an uncached read waited for its timeout, about once in a case. A refused connection opens the breaker at once. |
| A test for each new path | Spilled rows and stored parts share those of BCF files and of file summaries, because they are at the other end of a task. |
| A least share of probes under default settings | It was 20% of the absent variants, and depends on how soon a block is hot. The sum of both counters does not. |

The four new tests add about 40% to the suite's summed time, and none is longer than that of probes. Summarizing takes 24 of the 63 s of a plain path.
Eight expired waits for keys took 16 s in each resident path, and now take 4.

## Code that only its authors had read

Probes, key pages, hot blocks with their invalidation, the response reader and the decoder's calls were read for wrong answers and leaks. Nothing was found.
These guesses were wrong:

| Guess | Why it is wrong |
| --- | --- |
| A silent dataset hides a long possible interval from a small variant | A task does not use those for a small variant either. |
| A block that loads while a file changes keeps the old rows | Only within `cache_ttl_s`, as the promises state. |
| A truncated or surplus body reaches the decoder | A range must have its exact length, and a surplus byte ends the connection. |
| The vector search skips a column whose DP is dropped | It also searches AD. |

A temporary test sent 22,560 random variants and regions near the records and targets of the rule cases to four clusters: without fast paths, with keys, with counts, and with
hot blocks. Most of those cases have one dataset and lie in one block, so 38,400 more went to 120 generated federations of two to five panels, gVCFs and joint files, with their
variants at the ends of blocks. Half of these ran after `87c48b78`. All documents were equal, and about 4% of the queries were refused alike. The SIMD kernels of GT and the BGZF and index readers were not read.
