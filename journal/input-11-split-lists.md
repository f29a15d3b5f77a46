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

**Cost.** A repeated part counts against the hourly budget again. A coordinator of 0.2 refuses `skipped_sites`, and cannot show such a query.
The list's own `sample_count` can be lower than that of one query if different datasets of one site cover different parts, because a
document does not have every dataset's count. Without pyarrow, Python's Parquet export of an unsplit list keeps the indexes.

**Tests.** `tests/interfaces/test_split_lists.py`.
