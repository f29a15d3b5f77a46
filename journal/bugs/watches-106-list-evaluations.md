# watches-106 and privacy-105: a watched list was asked again for each dataset or entry

**Found by** two independent testers of 0.4.

**Symptom.** 16 users' lists of 10,000 variants on 1,000 datasets gave no event in 200 s, and filled the audit log. Stewards
read a list's entries with a carrier in their log, and the datasets with a hit at other sites.

**Cause.** A list's document has only totals, so an evaluation asked again for each dataset or each entry with a hit. Each such
query was audited as it was. One busy response discarded all results.

**Fix.** The merger already has each dataset's result for each entry, and now returns it. An evaluation is one query, with one
audit record that has the watch's own request. It waits up to 60 s for admission, and a refusal defers only that query. Counts
are committed at least every second.

**Tests.** `test_watched_list_has_one_audit_record_without_entries_or_hits`.
