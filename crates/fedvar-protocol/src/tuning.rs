//! Switches between measured designs, set with `--tuning NAME=VALUE`.
//!
//! The defaults are the best measured configuration. Each field states what the alternative
//! gains, why it is not the default, when to select it, and its journal entry.

use std::num::{NonZeroU64, NonZeroUsize};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    pub storage: StorageTuning,
    pub worker: WorkerTuning,
    pub query: QueryTuning,
    pub ledger: LedgerTuning,
    pub results: ResultTuning,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LedgerTuning {
    /// A follower that is a quorum together with the leader confirms the read index itself, which
    /// saves a round of heartbeats. Turn it off only to measure it (journal/commit-cost.md).
    pub follower_confirms_reads: bool,
    /// Commands that arrive while this many log entries of one coordinator are in flight form the
    /// next entry. At 10,000 queries/s, 1 saves about 12% of the CPU and adds 1.3 ms to a commit.
    /// Select it when the coordinators are short of CPU (journal/commit-cost.md).
    pub max_entries_in_flight: NonZeroUsize,
}

impl Default for LedgerTuning {
    fn default() -> Self {
        Self { follower_confirms_reads: true, max_entries_in_flight: NonZeroUsize::new(64).expect("64 is not 0") }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ResultTuning {
    /// Under load, a coordinator waits up to this long between batches of finished queries. 0 shortens a commit by half of
    /// this time, but costs more CPU and syncs. Select it only to measure it (journal/result-segments.md).
    pub max_batch_interval_ms: u64,
    /// The size at which a segment is sealed. Tests lower it.
    pub segment_kib: std::num::NonZeroU32,
    /// The finished queries whose keys stay in Raft until they move to an index file. Tests lower it.
    pub index_query_count: NonZeroUsize,
    /// The voters beyond a segment's majority copy it too. Tests of repair turn it off.
    pub makes_extra_copies: bool,
}

impl Default for ResultTuning {
    fn default() -> Self {
        Self {
            max_batch_interval_ms: 20,
            segment_kib: (64 << 10).try_into().expect("the size is not 0"),
            index_query_count: (1 << 17).try_into().expect("the count is not 0"),
            makes_extra_copies: true,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HedgingPolicy {
    Off,
    Fixed,
    Adaptive,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct StorageTuning {
    /// Serves a site's queue by class, and reserves permits for the higher classes. Without it, scans
    /// can use every permit and interactive reads wait behind them (`journal/site-scheduling.md`).
    pub priority: bool,
    /// Serves the users of a class in rotation. Without it, a burst ends sooner and delays everyone
    /// else (`journal/site-scheduling.md`).
    pub fair_shares: bool,
    /// Limits the bytes that batch and scan reads have in flight. Without it, they fill the site's link
    /// and delay interactive reads; it may suit a cluster that only scans (`journal/site-scheduling.md`).
    pub bulk_window: bool,
    /// `fixed` needs no latency samples, but spends its whole budget at a site that is slower than its
    /// delay; select it if all sites have one known latency. `off` saves 8% of the reads,
    /// and leaves stalls to the slower hedging of tasks (`journal/hedging.md`).
    pub hedging: HedgingPolicy,
    /// The delay of `fixed` hedging, and of `adaptive` hedging before its first samples.
    pub fixed_hedge_delay_ms: u64,
    /// The latency quantile after which `adaptive` hedging sends a second request.
    pub hedge_quantile: f64,
    /// While a site's latency is raised, interactive reads are split into parts of this size. 1024 saves those
    /// requests, and makes a region wait several times longer than a variant (`journal/site-scheduling.md`).
    pub congested_part_size_kib: Option<NonZeroU64>,
    /// The TLS handshakes that one worker can always have in progress with a site. More fill the permits of a
    /// distant site sooner, and delay the first queries on a small worker (`journal/scale-out.md`).
    pub tls_handshakes: NonZeroUsize,
    /// Overrides the size of every reader group, at the coordinators. 1 places by site: each index is
    /// held once, but a dead worker stops its sites. The worker count places by window
    /// (`journal/grants.md`).
    pub readers_per_site: Option<usize>,
}

impl Default for StorageTuning {
    fn default() -> Self {
        Self {
            priority: true,
            fair_shares: true,
            bulk_window: true,
            hedging: HedgingPolicy::Adaptive,
            fixed_hedge_delay_ms: 80,
            hedge_quantile: 0.9,
            congested_part_size_kib: NonZeroU64::new(160),
            tls_handshakes: NonZeroUsize::new(2).expect("2 is not 0"),
            readers_per_site: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WorkerTuning {
    /// Off, all classes share one set of decoding threads, which saves two sets but lets scans delay
    /// interactive work. Turn it off to measure that (`journal/decode-priorities.md`).
    pub reserves_decode_threads: bool,
    /// Off, scans share the network threads of interactive tasks, which saves those threads but lets a
    /// wave of scans delay them. Turn it off to measure that (`journal/scale-out.md`).
    pub reserves_network_threads: bool,
    /// The nice value of those threads. 0 gives scans a larger share of a busy host, and lets a wave of small
    /// reads delay interactive tasks (`journal/decode-priorities.md`).
    pub scan_network_niceness: i32,
    /// The nice value of the threads that decode scans; 20 selects `SCHED_IDLE`, which yields cores soonest.
    /// Select 10 if other programs in the worker's control group keep all cores busy, because scans and
    /// registration then advance on one thread only (`journal/decode-priorities.md`).
    pub scan_niceness: i32,
    /// Off, no window or summary block is cached (`journal/worker-cache.md`).
    pub caches_windows: bool,
    /// The results of an interactive call wait this long for its other results. 0 reports progress sooner, and
    /// costs a message for each site (`journal/query-cost.md`).
    pub result_delay_ms: u64,
    /// Off, every count scan reads its whole region (`journal/shared-scans.md`).
    pub caches_shard_totals: bool,
    /// Off, a scan's rows are not kept in the unused part of the cache (`journal/shared-scans.md`).
    pub caches_shard_rows: bool,
    /// Off, a small region is read like a medium one. Tests turn it off, so that small files get cached shards.
    pub reads_small_regions_directly: bool,
    /// Off, concurrent scans read and decode a shard separately (`journal/shared-scans.md`).
    pub shares_scans: bool,
    /// The turns for memory that a site's oldest work gets after each turn of the users' rotation. More ends the
    /// longest scans sooner, and leaves a new one less of its share; 0 gives equal shares (`journal/scan-order.md`).
    pub oldest_query_turn_count: u32,
    /// The decoding jobs of the sites with the longest queues of scans that start after each turn of the users'
    /// rotation. With 0, all sites advance equally, and the largest end alone (`journal/scan-order.md`).
    pub backlog_turn_count: u32,
    /// Off, every uncached variant costs a read of each summary. Turn it off to measure that
    /// (`journal/resident-keys.md`).
    pub keeps_resident_keys: bool,
    /// Off, the first query of a file waits for its index. That saves the reads of indexes that no query
    /// needs, so turn it off if most files are never queried (`journal/worker-cache.md`).
    pub prefetches_indexes: bool,
    /// Off, each index window is its own request. That shortens each request but multiplies their number,
    /// so turn it off only for a site that limits the size of a response (`journal/range-sizes.md`).
    pub merges_ranges: bool,
    /// Ranges that are at most this far apart are merged (`journal/range-sizes.md`).
    pub max_gap_kib: u64,
    /// The size of each read of a range that is decoded in parallel (`journal/wide-files.md`).
    pub chunk_size_kib: f64,
    /// Off, a large range is read ahead at full depth until its last needed record (`journal/wide-files.md`).
    pub predicts_range_end: bool,
    /// Off, a read allows 64 KiB for its last block and never needs a second read. Point queries then fetch 22%
    /// more bytes, so turn it off only for files that barely compress (`journal/index-queries.md`).
    pub estimates_last_block: bool,
    /// Off, a read covers all of its last index window, and is repeated less often. Turn it off if sites have
    /// bandwidth to spare (`journal/range-sizes.md`).
    pub interpolates_range_end: bool,
    /// Limits the shards within a worker to `2^max_shard_shift` bases (`journal/shared-scans.md`).
    pub max_shard_shift: u8,
    /// The time in which a worker checks the version of each file that no query reads.
    pub recheck_period_s: f64,
}

impl Default for WorkerTuning {
    fn default() -> Self {
        Self {
            reserves_decode_threads: true,
            reserves_network_threads: true,
            scan_network_niceness: 10,
            scan_niceness: 20,
            caches_windows: true,
            result_delay_ms: 100,
            caches_shard_totals: true,
            caches_shard_rows: true,
            reads_small_regions_directly: true,
            shares_scans: true,
            oldest_query_turn_count: 1,
            backlog_turn_count: 1,
            keeps_resident_keys: true,
            prefetches_indexes: true,
            merges_ranges: true,
            max_gap_kib: 16,
            chunk_size_kib: 2048.0,
            predicts_range_end: true,
            estimates_last_block: true,
            interpolates_range_end: true,
            max_shard_shift: 32,
            recheck_period_s: 600.0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QueryTuning {
    /// The least source size of a run, the consecutive shards that one reader serves.
    pub run_size_kib: u64,
    /// The row batches that one query holds or has requested. A larger list is merged as it arrives.
    pub row_buffer_kib: u64,
    /// The recent queries of a block after which a coordinator loads it. Tests lower it.
    pub hot_block_query_count: u32,
    /// The least time from the end of one load of a block to the start of the next. Tests lower it.
    pub hot_block_load_interval_ms: u64,
    /// A plan of fewer bytes is not classed by the length of its regions.
    pub negligible_plan_kib: u64,
    pub placement: Placement,
    /// A run is spread over all readers of its site when its interactive tasks exceed this share
    /// of an average worker's. 0 spreads every frequent run, which sends fewer calls for each
    /// query. That is off because it triples the cached hot data; select it if the caches are
    /// large and the workers are many (journal/placement.md).
    pub hot_run_share: f64,
    /// Moves tasks away from a worker that does not answer pings. Without it, they move when its
    /// lease ends. Turn it off only to measure it (journal/worker-failover.md).
    pub avoid_silent_workers: bool,
    /// Sends uncached interactive tasks past a worker whose pings are much slower than the median. Turn it off
    /// only to measure it (journal/scale-out.md).
    pub avoid_overloaded_workers: bool,
    /// Gives the readers of a congested site equal shares of the uncached tasks. Turn it off only to measure it
    /// (journal/placement.md).
    pub balances_readers: bool,
    /// Sends a late interactive task to a second reader too, under a budget. Turn it off only to
    /// measure it (journal/worker-failover.md).
    pub hedge_tasks: bool,
    /// Gives the last scan tasks of a worker that decodes too slowly to idle readers. Turn it off
    /// only to measure it (journal/scale-out.md).
    pub steal_tasks: bool,
    /// A worker sums the rows of its sites before it replies, which takes three quarters of the merge off the
    /// coordinator. It is off because it costs the workers more than that, and shortened no measured wait. Turn it on
    /// if the coordinators are the limit and each worker has many sites (journal/worker-merge.md).
    pub sums_rows_at_workers: bool,
    /// A scan keeps tasks of at least this source size until a reader has room for them. Without that, a few
    /// concurrent scans share more of their reads at sites with `cache_ttl_s` 0, and the slowest worker sets
    /// their duration. Raise it if those sites are the limit (journal/scale-out.md).
    pub min_deferred_task_kib: u64,
}

/// Which of a site's readers gets a task (journal/placement.md).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// Each run of shards has its own reader, so a query can use all of the site's permits.
    Window,
    /// One reader gets all of a site's tasks, and the others stand by. Each index is then cached
    /// once. It is off because only that reader's permits and threads are used; select it if
    /// indexes fill the caches and there are many more sites than workers.
    Site,
}

impl Default for QueryTuning {
    fn default() -> Self {
        Self {
            run_size_kib: 4096,
            row_buffer_kib: 32 << 10,
            hot_block_query_count: 5,
            hot_block_load_interval_ms: 1000,
            negligible_plan_kib: 16 << 10,
            placement: Placement::Window,
            hot_run_share: 0.5,
            avoid_silent_workers: true,
            avoid_overloaded_workers: true,
            balances_readers: true,
            hedge_tasks: true,
            steal_tasks: true,
            sums_rows_at_workers: false,
            min_deferred_task_kib: 16 << 10,
        }
    }
}
