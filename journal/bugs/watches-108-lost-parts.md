# watches-108: a waiting query lost what a site had answered

**Found by** two independent testers of 0.4.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A crash lost a site's whole answer while another site was being read. | Parts were stored after the round. | A running round stores its new parts every 0.5 s. A query that ends sooner still writes none. |
| A coordinator that resumed deleted the part that its successor had stored. | One value held all parts, and each write replaced it. | Each part has its own keys, which include its fingerprint. A round removes only outdated parts of catalogs up to its own. |
| The query failed when a site in `exclude_sites` was removed. | Each round validated the names again. | A repetition accepts a lost excluded site, and a lost column. |
| Invalid entries came back as placeholders, without any takeover. | Each round planned the redacted request. | The first executor keeps those texts in memory. |

That leniency first applied to watches too, so one whose column was renamed counted nobody, without an error. A tester found it.

A removed entry of `sites` or `datasets` still fails the query. Its document would otherwise seem to answer for it.

The parts of 0.4 are not used, because they rest on its rules of evidence. Their sites answer again.

**Cost.** A record for each site instead of one for each query.

**Tests.** `tests/sites/test_waiting_parts.py`.
