# An erasure was reported as done while the site's data was on the disks

**Found by** three independent testers of 0.4.

| Where the data stayed | Cause | Fix |
| --- | --- | --- |
| The ledger's log, state and checkpoint | The parts of waiting queries and the counts and events of watches are ledger records. A removal only appends, and the status did not consider them. | The leader waits until no live record has the site, and requests a [purge](../history-purge.md). The site leaves `erasing_sites` once every member has fulfilled it. A later write of its data is rejected, and reopens the erasure. |
| The file of a segment whose first batch failed, for a minute. The end of a file after a later failed batch had the same fault. | No summary has such a batch's sites. | A holder reports an erasure as checked only at an instant without such bytes. |
| A batch that a later one had overtaken, until its retention ended | The later commit covered its bytes, but not its sites. | Each batch carries the sites of all earlier ones of its segment. |
| Events after `restore` of `--catalog-only` | Only the audit log restored the numbers of removed sites, so the erasure gave 404. | The erasure numbers the sites that watches still have. A backup also lists the unfinished erasures, which its restore repeats. |

Parts also outlasted the retention period in those files, so the first removal of a record now causes a purge one period later.

**What remains.** A batch that was overtaken under 0.4 stays until its segment expires, 72 hours by default.

A backup that 0.4 takes directly after `erase-results` restores the site's events: in 2 of 2 runs, and not after a pause of 5 s. 0.4 removes them in the background, and its backup does not record the erasure,
so the file equals one from just before it. Erasing every removed site at such a restore would lose events that nobody had erased. A repeated `erase-results` removes them, and the changelog has that step.

**Cost.** An erasure needs non-voters too, and takes two copies of the state at each member. Sites that 0.4 erased are listed again after the upgrade, until that is done.

**Tests.** `history_purge.rs`, the last two tests of erasures in `removal.rs`, and `test_erasure.py`, which searches the decompressed files.
