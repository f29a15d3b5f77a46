# The contradictions in the manual of 0.4

An independent reader listed 21 places where two statements disagreed. Each was checked against the code and the manual of 0.5. "Earlier" means that the fix of a bug had already corrected it.

| # | Disagreement | Outcome |
| --- | --- | --- |
| 1 | An answer is final if every range "was read", but caches and summaries answer too. | Promise 1 now says "now or for a cache". The cases without a fix give the ages. |
| 2 | A site that is down gives partial answers, but a cached one is complete. | Earlier: the members' page says "for `cache_ttl_s`". |
| 3 | A member's data on a central disk is a vulnerability, but paths, hashes and results are there. | `SECURITY.md` now refers to the list of what is stored. |
| 4 | No site ever exceeds its cap, but a long pause without a reserve can add a read. | The statement now refers to its assumptions. Nothing can order a lease check with a write across a pause. |
| 5 | Answers in seconds, but scans of plain files take longer. | Not in the manual: the README says which files need a summary, and gives the missed targets. |
| 6 | "No wrong answer is known." | Earlier: the README lists the open bugs, and links the cases without a fix. |
| 7 | A damaged majority gives 503, but outage-47 could lose writes. | Earlier, in the system: [ledger-101](bugs/ledger-101-damaged-state-beside-an-older-disk.md). |
| 8 | The status needs no quorum, but a stored token gets 503. | The runbook and the operators' page now name the configured tokens. A stored one may have been revoked, so the system stays. |
| 9 | A 4xx opens a breaker, but a 429 is retried. | Earlier: "other than 429". |
| 10 | `Retry-After` is honored, but a stale site is probed. | The cap's page now has the exception. Without the probes, a denial would not end stale answers. |
| 11 | A clean stop needs no quarantine, but waits at most 80 s. | The operators' page now links the rule. |
| 12 | A refused query has no ID, but a 429 can have `Location`. | Earlier: the exception is stated. |
| 13 | `--release` "deletes", but bytes can stay. | The help now says "releases". |
| 14 | What is kept centrally omits watches and the totals of annotations. | Watches earlier. The totals are now listed, and expire with the confirmation of their datasets, so `cache_ttl_s` applies. |
| 15 | Resident data needs a `cache_ttl_s` above 0, or of 6. | Earlier: both say 6. |
| 16 | `--prune` keeps two versions, or also the registered ones. | Only the option's help has the rule now. |
| 17 | `watch add` lists `--group-by`; `--prefix` is for S3; the backup omits watches. | The option is hidden there, and both help texts are corrected. |
| 18 | Requests go only below the site's URL, but also to listings and a token service. | The listing earlier; the token service is now named. |
| 19 | Open routes omit `/sign-in`, and the ports the probe's. | Both earlier. That left "TLS is required on all four" beside five ports, which is now corrected. |
| 20 | The headline p99 omits scans and preloading. | Earlier: the README excepts the scans, and the method names what is loaded. |
| 21 | Lists take 32 MiB, or 16; "partial" is an answer, or `inconclusive`. | Lists now refer to the query's limits: 32 MiB for the body, and 16 MiB normalized. The table of answers has "present or inconclusive, and partial". |

## The manual's size

By `wc -w`, the README and `docs/` had 42,281 words in 0.4, and 46,700 with the fixes of 0.5. A reading of every page found about 950 words that repeat another page or an option's help, and they were removed.
The manual is thus still larger than that of 0.4. The rest of the growth states rules, limits and formats, each once: most in verdicts, datasets, the summary format, the members' page and workers.
Moving the pages on internals beside their crates would reach the former number, and shorten nothing.
