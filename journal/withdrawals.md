# A withdrawal is its own operation

**Problem.** A withdrawal was a part of a registration, so any refusal of the new data kept the person counted. Each such case had got an
exemption, and the exemptions let panels count as genomes (absent-39). A guess at renamed samples compared the columns of files with equal
paths. It refused 4 of 48 ordinary releases, and missed a person with a new path and a new name (count-45, count-46).

## Decision

1. The sheet is read first, and its withdrawals are committed against the active registration. The catalog has a keyed hash of each
   person, so no file is read.
2. The catalog and each summary remember the withdrawn hashes. Only `no` removes one.
3. While one exists, an added person needs a row, and an added sites-only file an owner. A renamed person is an added one, so nothing is guessed.

`fedvar-people` has these rules as pure functions, which registration and `summarize` share.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| When to commit | Always first. A query can see the old files with the new withdrawals, which the history checker now models. | Only after a refusal or a timeout: it saves a commit, but has the same intermediate state, depending on timing. |
| A dataset whose only sheet is that of `summarize` | A version lists its ancestors' heads. A descendant of the active version has applied its withdrawals, and any other version inherits them. | Requiring the sheet at each registration. The existing list of earlier heads did not serve: it is cleared when a person is added. |
| Marking an aggregate file | `person` is `aggregate`. | A new column in the manifest, the API and the fingerprint. |
| A withdrawn owner of a file without genotypes in a summary | All evidence without genotypes is hidden and the dataset is unverified until the summary is updated, because those records are merged without their file. Old summaries need that mask anyway. | Failing the site, as the first version did: it loses every count there, and was one more check in the coordinator, which an answer from memory bypassed. |
| Backups and catalogs of 0.3, which lack the withdrawn hashes | They are recovered from the registered summary, or from unchanged files. If one stays unknown, added people need an explicit `no`. | Hashes in backups, from which names can be guessed. |

## Pitfalls

- The order of two requests was decided by the dataset's version, which the first step changes. It now uses the request's arrival alone.
- A request stops polling its validation while it commits its 202. The first step can hold the catalog's lock then, so both are polled.
- A summary of 0.2 has only the paths of its files, so the first version took each of them for a known aggregate file. A withdrawn person's file could then
  lose its sample column and return. Such a path now needs a `person` if a withdrawn person is in no file any more.

**Cost.** A release with a new withdrawal commits the dataset twice. Removing a row or the sheet no longer reinstates anybody, on which
about 20 tests relied.

## After a restore

A backup has no hash of a name, so a restored dataset of files could withdraw nobody while its new data was refused. The first step now reads one header
for each distinct sample list of the active files, at their registered versions (`registration/identification.rs`). The request's own manifest supplies
`person` and `sample_prefix`, which the catalog never stores. The same step finds the owners of the files without genotypes that 0.3 registered.

| Option | Fault |
| --- | --- |
| Mask everybody until a registration is accepted | The step cannot tell an old withdrawal from a new one, so every ordinary registration after a restore would empty the dataset while it runs. |
| Reuse the inspection of files | It reads an outdated file whole, and one invalid file fails it. |
| Store the recovered names | A wrong label in a refused manifest would become a known person. Only the withdrawals are stored. |

A name stays unknown if its file has changed, or if it came from a manifest that is unreadable now. The refusal then says that a withdrawal may not be in force.

**Tests.** `tests/operations/test_backups.py`; `tests/withdrawals`, with seeded weeks in `test_random_weeks.py`.
