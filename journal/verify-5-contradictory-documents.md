# Documents that contradicted each other

**Found by** the tester who listed the promises, by reading.

**Cause.** One fact stood in two pages, and a change rewrote only one of them.

**Fix.** Each pair was compared with the code.

| Subject | What holds |
| --- | --- |
| A withheld dataset | It has no answer, and the verdict is about the other datasets. |
| `max_detail: exists` | Its hits decide the verdict, but it is unconsulted in four kinds of query. |
| What a region can miss | A long indel that is not left-aligned, or a hidden span, both only in an unverified dataset. |
| The wait after a restore | It precedes `confirm-recovery`, because no site is read until then. |
| A crash of all readers | About 2 s with unassigned permits, and one quarantine without. |
| `declare-lost`, `/v1/audit` | Any admin, but only the configured one without a quorum; only admins. |
| The first admin token | It ends with a reload of its file or a restart. |
| The largest body | Each route's own limit. |
| Sample sheets | Workers cache them too. |
| An election | 0.5 s until the vote, and 0.6 to 0.8 s until the new leader serves. |
| Old summaries | Format version 1 lacks the name and the hash. The last revision of 0.1.0 wrote version 2. |
| `ignored_contigs` | The sentence about removed files was obsolete. |

**The stronger promise that lost.** The members' page could be read as: no answer is "absent" while a dataset is withheld from the user. A verdict that
depends on that dataset's content would disclose it. One that is always inconclusive would leave a user without any "absent" as soon as one member
restricts one dataset, and would make `sites` and `datasets` useless. The answer names the dataset instead.

**Cost.** None. **Test.** None; no behaviour changed.
