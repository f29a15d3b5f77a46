# A split list had another answer than one query

**Found by** the testers of the clients, with lists of 10,001 entries and `group_by`.

| Showed | Cause | Fix |
| --- | --- | --- |
| A site with a related variant had `exists: false`. | The joins let false win over null. | A site or a dataset is absent only if it is in every part. |
| Python dropped `datasets`, and its exports called a dataset with carriers uncovered. | It concatenated the metadata of the parts. | The metadata comes from the joined document. |
| An entry counted a site that the list called incomplete. | Each part had its own incomplete sites. | The other parts run with `skipped_sites`. |
| The list's ID gave 404. | Only `get_result` split it. | Every use splits it. Queries of different questions are not joined. |
| A `records` list was refused with 413. | Its pages could not be joined. | The rows are collected from the entries. |
| Python's exports named an error's index, and not its row. | Only the local document was changed. | The exports are relabelled too. |

**Options.** Repeating a part with `sites` gives a complete answer, whose entries say "absent". Each client would have had to rewrite the
verdicts in four formats. With `skipped_sites`, the coordinator's own rules for a partial answer apply.

**Cost.** A repeated part counts against the hourly budget again.
The list's own `sample_count` can be lower than that of one query if different datasets of one site cover different parts, because a
document does not have every dataset's count. Without pyarrow, Python's Parquet export of an unsplit list keeps the indexes.

**Tests.** `tests/lists/test_split_lists.py`.

## Found by the tester of this fix

One query with `skipped_sites` made a user's recent queries and the audit log fail at a 0.2 coordinator, which also could not take it over,
and for the 0.2 command line at any coordinator. A split list that reached a 0.2 coordinator failed with 400.

**Cause.** Version 0.2 refuses unknown fields in a request, also in a stored or echoed one.

**Fix.** Coordinators refuse the field until the cluster's command version is 3. On that refusal, or 0.2's, the clients warn and run each
part once without it, as 0.2 did. The list of queries and the audit log omit it, and so does a document for a request without `User-Agent`.

**Options.** Version 0.2 refuses trailing bytes in a stored request, so the field cannot be hidden there. Falling back to `sites` would give
"absent" without the incomplete site.

**Cost.** During an upgrade, an entry can count a site that is incomplete in another part.

**Tests.** `test_previous_command_line_never_gets_skipped_sites` and `test_split_list_is_partial_at_a_coordinator_without_skipped_sites`.
The refusal in a mixed cluster was checked only with the tester's script and the 0.2 binary.
