# Withdrawals, denials and central data: the checks before 0.5

Each line of the issue's "Must show", with its result before the release of 0.5.

| Must show | Result |
| --- | --- |
| The testers' scripts for `privacy` hold | 18 of 18. [With summaries](must-show-of-files.md), too. |
| No planted marker is stored centrally | `test_markers_are_only_where_the_guide_lists_them`. |
| That holds after an upgrade from 0.4 | `test_upgrade_removes_the_markers_that_0_4_stored`, which CI runs on a cluster that the real 0.4 wrote. It first finds the markers in that cluster. |
| Every refused registration says which withdrawals are in force | `test_every_refusal_says_which_withdrawals_are_in_force`. |
| `docs/members.md` lists all central data, and the changelog what older backups contain | The guide's table has the watches. Step 2 of the upgrade tells operators to delete the older backups. |

The script of privacy-103 passed while missing calls still isolated people. [Its report](bugs/privacy-103-group-of-one-covered-person.md#what-remains) lists what the rule for those leaves.
Two leaks stay open, because exact counts rule out a fix: a group's only person with low depth, and [a withdrawn person's lines](bugs/privacy-119-private-variants-of-a-withdrawn-person.md) in a joint file.

## Leads of the reports

| Lead | Result |
| --- | --- |
| Sample names in refusals; the waiting query of a revoked admin token | Fixed earlier. |
| A withdrawn name in another dataset; the owners of files in a summary | Bugs, fixed: privacy-113, privacy-114 and privacy-116. |
| A dataset that moves to another site; a withdrawal at a paused site | [files-125](bugs/files-125-rounded-shard-shrank-a-gap.md). |
| A waiting query keeps its part of a site that is paused later | As the guide's table of central data says. |
| `summarize` of 0.3 reinstates a person | Another tester of 0.4 ran that, and the service kept the withdrawal. |
| A provider's token with 600 groups | Its last group opens its dataset, for a query, a waiting query and a watch. With names of 36 bytes, the request exceeds the 16 KiB of a head, and gets 431. |
| A rotation of the provider's keys | A new `kid` works at once. A replaced key without one took five minutes: [privacy-120](bugs/privacy-120-replaced-key-without-an-id.md). |
