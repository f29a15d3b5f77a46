# What a watch's counts rest on

**Problem.** Testers of 0.4 found fourteen ways in which a watch stayed silent. [The first design](watches.md) kept one
fingerprint for each owner and site, stored every 10 minutes, and read rendered documents. A count could then outlive its
inputs, and one failing watch made all of its owner's watches read the site again every 10 s.

## Where the fingerprints are

| Option | Outcome |
| --- | --- |
| In each count's record | Rejected. "No carrier" is the usual count and has no record, so a registration would write one for each of 100,000 watches. |
| In memory for each watch and site | 24 bytes for each of 10,000 watches and 300 sites is 72 MB for one owner. |
| The same, shared among watches with the same history | Chosen. An owner usually has one or two such vectors. |

The ledger keeps one fingerprint for each owner and site: the one that all of the owner's watches share, or none. Every
transaction of an evaluation brings it up to date. An evaluation that changes no count still writes nothing, and the older
fingerprint stays true, because the counts are the same for both.

## A catalog that changes during the query

A query that meets a replaced dataset is planned again. 0.4 stored its counts under the newer version, and 5 of 8,570 events
in a tester's record had a `catalog_version` that was not that of their count. Failing such a query would starve a long first
evaluation beside frequent registrations. So it goes on, and only the answers of the sites that have changed are discarded.

## One watch's failure

Single variants share a query of up to 1,000 entries. If it fails or panics, its halves run in turn, which finds one bad watch
in about 20 plans. The bad watch gets an `error`, and runs again at the next change or after 10 minutes (ledger-106,
`test_panic_fails_only_its_own_watch`, with a panic injected by `query.panicking_watch_position`).

## Memory

0.4 decoded all of an owner's definitions, and copied them. 800 watches of 80,000 regions killed each leader (limits-102). An
evaluation now reads the definitions that are due in pages of 2 MiB, which also bounds those that 0.4 accepted. A user's new
definitions can take 16 MiB. Counting each region as a target was rejected, because `people`, `datasets` and long alleles are
large too.
