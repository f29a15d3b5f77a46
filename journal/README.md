# Journal

Each entry records a design decision, with the options that lost. [Bug reports](bugs/README.md) are listed separately. `scripts/index-journal` generates this index.

- [ablation](ablation.md): What each switch gains alone
- [admission](admission.md): Admission: who gets the 429
- [ambiguity-intervals](ambiguity-intervals.md): Regions use certain and possible intervals
- [annotating-files](annotating-files.md): Annotating files: batches, resident sums and two plans
- [annotations](annotations.md): Annotations, transcript HGVS and chains
- [answer-cost](answer-cost.md): The cost of answers with many datasets, long lists and exports
- [baseline](baseline.md): The baseline
- [benchmark-design](benchmark-design.md): The generator, the oracle and the peer
- [calls-at-a-base](calls-at-a-base.md): Calls at a base, and witnesses
- [call-quality](call-quality.md): Call quality is judged when a file is decoded
- [call-sets](call-sets.md): Coverage belongs to a call set
- [certificates-and-access](certificates-and-access.md): Rotating certificates, and reaching more kinds of storage
- [checks-of-the-calls](checks-of-the-calls.md): Does one question get the same answer on every path?
- [check-of-clients](check-of-clients.md): The check of the clients
- [check-of-recovery](check-of-recovery.md): A check of damage, upgrades, erasures and full disks before 0.5
- [check-of-targets](check-of-targets.md): Is a gene or a protein query absent only if nothing carried could be it?
- [check-of-watches](check-of-watches.md): The check of watches and waiting queries
- [circuit-breaker](circuit-breaker.md): One circuit breaker for objects and sites
- [cluster-time](cluster-time.md): One node's clock and settings
- [cohort-size](cohort-size.md): No query isolates a person by their values
- [commit-cost](commit-cost.md): The cost of a commit
- [compiled-plans](compiled-plans.md): A query costs only the datasets that have something to say
- [consequences](consequences.md): Consequences are computed from the reference, as one more predicate on variants
- [consortium](consortium.md): Generating 20 million people
- [contradictions-of-0.4](contradictions-of-0.4.md): The contradictions in the manual of 0.4
- [control-plane](control-plane.md): Keeping overload away from the control plane
- [coordinator-cost](coordinator-cost.md): The coordinator's cost of a query, and the two collapses
- [cost-of-the-fixes](cost-of-the-fixes.md): What the fixes of 0.3 cost together
- [cost-of-the-fixes-of-0.5](cost-of-the-fixes-of-0.5.md): What the fixes of 0.5 cost together
- [cost-of-the-second-fixes](cost-of-the-second-fixes.md): What the fixes after the speed work cost
- [damage-beside-an-older-disk](damage-beside-an-older-disk.md): Damage at one voter beside an older disk at another
- [dataset-summaries](dataset-summaries.md): Summarizing a dataset of many files
- [decode-priorities](decode-priorities.md): Keeping cores for interactive work
- [decode-speed](decode-speed.md): Decoding speed
- [dense-lists](dense-lists.md): Dense lists on files, against 0.3
- [disk-space](disk-space.md): Large writes of the ledger and the free disk space
- [distance](distance.md): Distance
- [earlier-measurements](earlier-measurements.md): Measurements of earlier versions
- [early-audit-record-in-the-quota](early-audit-record-in-the-quota.md): A released query's request stays in the quota until its segment is rewritten
- [engine-cost](engine-cost.md): The CPU of a query under the rules of 0.4
- [evaluator](evaluator.md): One block and one evaluator
- [evidence-type](evidence-type.md): One evidence type and one verdict function
- [evidence-version](evidence-version.md): Old versions stop at the boundary
- [evidence-version-3](evidence-version-3.md): Outdating only the data that new rules can change
- [fault-check-capacity](fault-check-capacity.md): An independent fault check after the work on capacity, tails and recovery
- [fault-check-segments](fault-check-segments.md): An independent fault check of segments, summaries and hot blocks
- [file-path](file-path.md): The cost of a query on unmodified files
- [final-checks-of-0.5](final-checks-of-0.5.md): The final checks of 0.5
- [fixed-costs](fixed-costs.md): The cost of a task, a read and a probed dataset
- [floods](floods.md): Floods: pacing heavy users
- [fourth-reading-of-0.5](fourth-reading-of-0.5.md): Are the changed tests as strict, and do the new ones fail without their fixes?
- [full-federation](full-federation.md): Computing 1.5 PB on demand
- [fuzzing](fuzzing.md): Fuzzing the parsers
- [graceful-reload](graceful-reload.md): Permits after a site's graceful reload
- [grants](grants.md): Grants, leases and the quarantine
- [graph-alignment-lanes](graph-alignment-lanes.md): All cost models in one alignment
- [haplotype-comparison](haplotype-comparison.md): Comparing haplotypes
- [headline-timings](headline-timings.md): Timing 0.4 against 0.3 while it was tuned
- [hedging](hedging.md): Hedged reads
- [hidden-calls](hidden-calls.md): Misses under `pass_only` and `calls`
- [history-checker](history-checker.md): The history checker
- [history-purge](history-purge.md): Removing replaced values from the ledger's files
- [history-scenarios](history-scenarios.md): The history check and the simulation missed three losses
- [hot-blocks](hot-blocks.md): Hot blocks, and the capacity of `full`
- [hot-block-updates](hot-block-updates.md): Hot blocks on 300 sites: updates and cold starts
- [http-limits](http-limits.md): The HTTP layer: limits and cost
- [independent-check-of-0.4](independent-check-of-0.4.md): The independent check of 0.4
- [index-queries](index-queries.md): From an index to byte ranges
- [inflate-batches](inflate-batches.md): Inflating faster than libdeflate
- [intermittent-tests](intermittent-tests.md): Tests that failed intermittently
- [key-pages](key-pages.md): Variants from memory, without carriers
- [lasting-withdrawals](lasting-withdrawals.md): Withdrawals that outlast a restore, an earlier validation and a removal
- [ledger-format](ledger-format.md): The encoding of the ledger
- [ledger-repair](ledger-repair.md): Repair of the ledger
- [ledger-storage](ledger-storage.md): What the ledger stores, and where
- [load-driver](load-driver.md): A load driver for 50,000 queries/s
- [manual-layout](manual-layout.md): The layout of the manual
- [masked-pages](masked-pages.md): Withdrawn people are subtracted
- [memory-by-range](memory-by-range.md): Memory by genome range
- [models-of-0.5](models-of-0.5.md): What the models and fixtures had to learn
- [must-show-of-files](must-show-of-files.md): What a file covers: the checks before 0.5
- [must-show-of-privacy](must-show-of-privacy.md): Withdrawals, denials and central data: the checks before 0.5
- [one-list-parser](one-list-parser.md): One list parser, with a role for each column
- [other-networks](other-networks.md): Answers for seqr's network and the GDI portal
- [overload](overload.md): Recovering from an overload
- [overload-of-cores](overload-of-cores.md): An overload of the service's cores
- [page-admission](page-admission.md): Which summary pages the cache keeps
- [page-sign-in](page-sign-in.md): The page signs in with an authorization code and PKCE
- [parallel-ci](parallel-ci.md): CI in parallel
- [peak-tuning](peak-tuning.md): From the baseline to the peak target
- [placement](placement.md): Which reader gets a task
- [planning](planning.md): Planning: byte ranges at the worker, ownership by normalized position
- [possibly-rare-variants](possibly-rare-variants.md): Variants that are common only among the examined
- [probed-pages](probed-pages.md): A probe counts a region from cached pages
- [protein-changes](protein-changes.md): A protein change is compared by the protein that it gives
- [query-cost](query-cost.md): 2,000 interactive queries a second
- [questions](questions.md): Checking and timing the questions
- [quota-and-order](quota-and-order.md): What the quota counts, and the order of pages
- [range-sizes](range-sizes.md): Small against merged ranges
- [read-ahead](read-ahead.md): Reading ahead in sparse contigs
- [read-cost](read-cost.md): The workers' cost of a query
- [record-decoder](record-decoder.md): Decoding records in pieces, and merging them by sample
- [recovery-faults](recovery-faults.md): Faults in recovery and operation
- [region-cost](region-cost.md): The cost of regions and of hot data
- [region-counts](region-counts.md): Counting a region without sets of people
- [registration](registration.md): Registration
- [related-variants](related-variants.md): Related variants, and the share of inconclusive verdicts
- [release-archive](release-archive.md): The release archive links against glibc 2.17
- [reproductions-of-0.2](reproductions-of-0.2.md): The reproductions of the bugs of 0.2, on 0.4
- [request-cost](request-cost.md): The cost of a hot variant's request
- [resident-counts](resident-counts.md): Resident counts
- [resident-keys](resident-keys.md): Resident keys
- [response-reader](response-reader.md): Reading a site's responses without hyper's client
- [restart-rule](restart-rule.md): The restart rule
- [result-segments](result-segments.md): Finished queries outside Raft
- [row-batches](row-batches.md): The rows of a region on 300 sites
- [row-merge](row-merge.md): Merging, storing and paging rows
- [rpc](rpc.md): Calls between nodes
- [sampled-files](sampled-files.md): What a sampled file can hide
- [scale-out](scale-out.md): Scale-out on separate machines
- [scan-order](scan-order.md): The order of scans' work
- [scan-pacing](scan-pacing.md): Spreading a wave of scans
- [search-bounds](search-bounds.md): Bounds of the comparison of haplotypes
- [second-reading](second-reading.md): A second reading of version 0.2
- [second-reading-of-0.4](second-reading-of-0.4.md): The second reading of 0.4
- [second-reading-of-0.5](second-reading-of-0.5.md): The second reading of the tests that 0.4 had changed
- [shared-scans](shared-scans.md): Shared scans
- [simulation](simulation.md): Seeded simulation
- [site-backlog](site-backlog.md): The limit on a saturated site
- [site-health](site-health.md): Cut links and hung sites
- [site-scheduling](site-scheduling.md): Sharing a site between scans and interactive reads
- [site-server](site-server.md): The site server
- [spilled-rows](spilled-rows.md): Memory while a query waits for a site
- [step-counting](step-counting.md): Tracks of a subset of people are counted by cohort
- [summary-format](summary-format.md): The summary format
- [summary-parts](summary-parts.md): Summarizing in parts, from buckets, and by shard
- [synthetic-transcripts](synthetic-transcripts.md): The synthetic genes' misses for `lof` are rightly inconclusive
- [targets-and-lists](targets-and-lists.md): Targets, lists and exports
- [test-suites-in-turn](test-suites-in-turn.md): The test suites run in turn
- [third-reading-of-0.5](third-reading-of-0.5.md): The tests of the cluster that 0.4 had weakened
- [tuning-switches](tuning-switches.md): Which `--tuning` switches stay
- [unknown-effects](unknown-effects.md): An unknown effect is a possible match
- [verify-1-promtool-package](verify-1-promtool-package.md): `scripts/test` failed on a fresh Debian 12
- [verify-2-two-clocks](verify-2-two-clocks.md): One wrong clock set the time of two restarted coordinators
- [verify-3-incomplete-with-a-healthy-path](verify-3-incomplete-with-a-healthy-path.md): Healthy sites were incomplete in a history run on busy cores
- [verify-4-naive-model](verify-4-naive-model.md): `feature_pairs` ran chosen seeds, skipped combinations, and lacked the corrected rules
- [verify-5-contradictory-documents](verify-5-contradictory-documents.md): Documents that contradicted each other
- [verify-6-reservation-of-an-unsent-request](verify-6-reservation-of-an-unsent-request.md): A request that was never sent kept its reservation
- [verify-7-bytes-of-a-repeated-task](verify-7-bytes-of-a-repeated-task.md): A test counted the bytes of a repeated task
- [verify-8-query-ended-before-its-cancellation](verify-8-query-ended-before-its-cancellation.md): A page test's query ended before its cancellation
- [verify-9-exports-of-a-partial-query](verify-9-exports-of-a-partial-query.md): A test of the export limit depended on the machine's load
- [waiting-queries](waiting-queries.md): Queries that wait for sites
- [watches](watches.md): Watches
- [watch-inputs](watch-inputs.md): What a watch's counts rest on
- [where-the-time-goes](where-the-time-goes.md): Where the time goes
- [where-the-time-goes-on-300-sites](where-the-time-goes-on-300-sites.md): Where the time goes on 300 sites
- [whole-file-scan](whole-file-scan.md): Reading every file once
- [wide-files](wide-files.md): Wide files, and many files
- [withdrawals](withdrawals.md): A withdrawal is its own operation
- [withdrawals-after-recovery](withdrawals-after-recovery.md): The recovery steps omitted withdrawals
- [worker-cache](worker-cache.md): The worker's cache
- [worker-failover](worker-failover.md): Moving tasks away from a dead, paused or slow worker
- [worker-merge](worker-merge.md): What a worker merges
- [write-ahead-log](write-ahead-log.md): A write-ahead log in front of Raft
- [write-ahead-log-damage](write-ahead-log-damage.md): How a holder of the write-ahead log knows that it has lost something
