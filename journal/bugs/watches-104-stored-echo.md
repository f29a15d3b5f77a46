# watches-104: a watch stored the echo, which is another request

**Found by** four independent testers of 0.4.

**Symptom.** A gene's watch failed for good at its transcript's next version. A list with a filter by consequences judged its
entries on the main transcript, silently. Watches of `chrY`, and of a deletion after an `N`, never started.

**Cause.** The echo adds a transcript and regions, drops each entry's transcript, and can have a spelling that the parser refuses.

**Fix.** A watch stores the submitted request, with the audit log's redactions, and evaluates that. The echo stays for display.

**What failed.** The first fix resolved every text again, as a user's query does. A tester who read it showed two regressions. After
a new main transcript, a watch of `GENEA:c.103C>T` counted another allele than its events named. And one entry on an earlier
version of a transcript stopped a whole list. So a variant that an annotation or an rsID resolves is now stored as its allele. Only
a filter by consequences needs the text, for its transcript. Such a watch gets `target_changed` if the allele differs.

The watches of 0.4 have only the echo, from which `migration.rs` derives a request: without the derived regions, with the
main transcript's current version, and with HGVS for an indel after an unknown base. Removing the version failed, because the
planner refuses a transcript without one. An entry's transcript cannot be recovered. Dropping the
filter would give events that the query does not show, so such a list goes on, with the standing error `outdated_watch`.

**Cost.** A definition is up to twice as large.

**Tests.** `tests/watches/test_watched_requests.py`, and `tests/upgrade/test_stored_watches.py` on directories of the real 0.4.

Pinning an allele at first kept the request's alias `hg19`, which refused the pinned chrM position of an rsID. A request without a submitted position now takes the resolved assembly (`test_watch_of_a_mitochondrial_identifier_can_name_hg19`).
