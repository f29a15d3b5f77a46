# Misses under `pass_only` and `calls`

**Problem.** Both options hide calls. A hidden carrier must not make a target "absent", but 0.4 guarded only a variant's own line, under one
option at a time. A tester found five ways around that guard ([calls-105](bugs/calls-105-hidden-carriers.md)). Each kind of evidence (a related
record, a composite, a possible interval, a row of a region, an entry of an intersection) needed the same guard, and so would each future kind.

**Rule.** A miss under these options is absent only if it is absent without them.

| Option | Result |
| --- | --- |
| Carry a "hidden" bit through every kind of evidence | Rejected without building it. It is the design that failed, five more times. A composite of one hidden and one shown call needs the search to run on both sets of calls anyway. |
| A second plan at the coordinator | Rejected. It costs a second round trip to every site, and a site could not give its own `exists`. |
| A second evaluation in the worker, only for misses | Chosen. `worker/task/hidden_calls.rs` is 45 lines, and holds for evidence that does not exist yet. |

The second evaluation is an existence test, so it stops at the first hit. Its hit, or a reason that the first lacks, gives the reason `filtered`.
It adds no count and lists no variant, so a user sees no hidden call.

An intersection (`combine: all`) needs more: an entry with a hit can also have hidden carriers, who may carry the other entries. There the second
evaluation returns the carriers of every entry.

**Hot blocks** hold one `pass_only` setting. They answer a miss themselves unless a row with a hidden call is near, in which case the workers do.
A possible interval that fails FILTER is loaded with the count 0 for the same purpose.

**A wrong guess.** The jobs of one shard were shared among a dataset's tasks by their selection alone, so the second evaluation first got the
filtered answer back. They are now shared only for equal options.

**Cost.** A miss under these options evaluates twice. Hits, and queries without the options, do not change.

## With `max_carrier_frequency`

A review broke the rule twice, because both evaluations shared the common variants of one frequency pass, and so did the oracle of `feature_pairs`.
Hiding 300 low-quality `0/0` calls made a singleton common, and so "absent". And an artifact of half of the people had no frequency, so its hidden
carriers made every query for rare, passing variants inconclusive.

| Option | Result |
| --- | --- |
| Take the frequency over all calls | The rule would hold by construction. But noisy calls would make a real singleton common, which is what `calls` is there to prevent. |
| A second frequency pass without the options | Exact, but it doubles the slowest part of such a query, and a waiting query's stored parts have room for one such pass. |
| Bounds from the one pass | Chosen. |

A variant is possibly rare if it would be with every missing person as reference. A variant that has only hidden carriers is common if those exceed the
limit among all people. Both err towards inconclusive. One gap remains: the uncovered people of a dataset that has only hidden carriers cannot make
a variant possibly rare, although they do without the option.
