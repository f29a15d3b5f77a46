//! Switches between measured designs, set with `--tuning NAME=VALUE`.
//!
//! The defaults are the best measured configuration. Each switch states what the alternative gains, why it is not the
//! default, when to select it, and its journal entry. The other fields are sizes that tests lower to reach a code path
//! with little data. Every field has a test (`journal/tuning-switches.md`).

use std::num::{NonZeroU32, NonZeroUsize};

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    pub storage: StorageTuning,
    pub worker: WorkerTuning,
    pub query: QueryTuning,
    pub results: ResultTuning,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ResultTuning {
    /// The size at which a segment is sealed. Tests lower it.
    pub segment_kib: NonZeroU32,
    /// The finished queries whose keys stay in Raft until they move to an index file. Tests lower it.
    pub index_query_count: NonZeroUsize,
    /// The voters beyond a segment's majority copy it too, so that it survives the loss of more disks. Off saves that
    /// space. Only tests of repair turn it off (`journal/bugs/loss-17-extra-copies.md`).
    pub makes_extra_copies: bool,
    /// Acknowledges short queries from a write-ahead log. Off, each is written once instead of twice, but costs 50%
    /// more CPU at 400 queries/s and waits for elections. Turn it off at every coordinator, only to measure it
    /// (`journal/write-ahead-log.md`).
    pub uses_wal: bool,
}

impl Default for ResultTuning {
    fn default() -> Self {
        Self {
            segment_kib: (64 << 10).try_into().expect("the size is not 0"),
            index_query_count: (1 << 17).try_into().expect("the count is not 0"),
            makes_extra_copies: true,
            uses_wal: true,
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
    /// Serves a site's queue by class, and reserves permits for the higher classes. Off, scans can use every permit,
    /// and the interactive p99 at peak load is 9 to 12 times higher. Turn it off in a cluster that only scans
    /// (`journal/site-scheduling.md`).
    pub priority: bool,
    /// Limits the bytes that batch and scan reads have in flight. Off, scans end about 5% sooner, but fill the site's
    /// link and triple the interactive p99. Turn it off in a cluster that only scans (`journal/site-scheduling.md`).
    pub bulk_window: bool,
    /// `fixed` needs no latency samples, but spends its whole budget at a site that is slower than its
    /// delay; select it if all sites have one known latency. `off` saves 8% of the reads,
    /// and leaves stalls to the slower hedging of tasks (`journal/hedging.md`).
    pub hedging: HedgingPolicy,
    /// Overrides the size of every reader group, at the coordinators. With 1, each index is held once, but a dead
    /// worker stops its sites, so it is unset. Select 1 if indexes fill the caches and that outage is acceptable
    /// (`journal/grants.md`).
    pub readers_per_site: Option<usize>,
}

impl Default for StorageTuning {
    fn default() -> Self {
        Self { priority: true, bulk_window: true, hedging: HedgingPolicy::Adaptive, readers_per_site: None }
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
    /// The nice value of the threads that decode scans; 20 selects `SCHED_IDLE`, which yields cores soonest.
    /// Select 10 if other programs in the worker's control group keep all cores busy, because scans and
    /// registration then advance on one thread only (`journal/decode-priorities.md`).
    pub scan_niceness: i32,
    /// Caches windows and summary blocks. Off saves their memory, but a third to a half of 1,500 queries/s are then
    /// refused. Turn it off only to measure it (`journal/worker-cache.md`).
    pub caches_windows: bool,
    /// Caches the counts of a region for probes. Off saves up to 24 MiB, but every scan then has tasks for its panels.
    /// Turn it off only to test the evaluation of pages in probes (`journal/probed-pages.md`).
    pub caches_region_sums: bool,
    /// Caches each shard's counts. Off saves their memory, but a second wave of scans then reads 33 to 43% more bytes.
    /// Turn it off only to measure it (`journal/shared-scans.md`).
    pub caches_shard_totals: bool,
    /// Keeps a scan's rows in the unused part of the cache. Off leaves that memory free, but a second wave of scans
    /// then reads over 20% more bytes. Turn it off only to measure it (`journal/shared-scans.md`).
    pub caches_shard_rows: bool,
    /// Keeps the sums of the common variants of annotations (journal/annotating-files.md).
    pub caches_common_sums: bool,
    /// Counts regions from RegionCounts pages. Off gives the cost of summaries without them (journal/region-counts.md).
    pub reads_region_counts: bool,
    /// Reads the neighbors of a sparse contig's page with it. Off saves a fifth of the bytes, but regions then need 40
    /// to 70% more requests while the cache fills. Turn it off only to measure it (journal/read-ahead.md).
    pub reads_ahead: bool,
    /// A variant with fewer carriers is never common. Only tests lower it, because a rare variant can identify a patient.
    pub min_common_carrier_count: u16,
    /// Off, a small region is read like a medium one. Tests turn it off, so that small files get cached shards.
    pub reads_small_regions_directly: bool,
    /// Concurrent scans read and decode a shard once. Off, at most 1 of 200 concurrent scans ends in time. Turn it off
    /// only to measure it (`journal/shared-scans.md`).
    pub shares_scans: bool,
    /// Off, every uncached variant costs a read of each summary. Turn it off to measure that
    /// (`journal/resident-keys.md`).
    pub keeps_resident_keys: bool,
    /// Off, the first query of a file waits for its index. That saves the reads of indexes that no query
    /// needs, so turn it off if most files are never queried (`journal/worker-cache.md`).
    pub prefetches_indexes: bool,
    /// Off, each index window is its own request. That shortens each request but multiplies their number,
    /// so turn it off only for a site that limits the size of a response (`journal/range-sizes.md`).
    pub merges_ranges: bool,
    /// The size of each read of a range that is decoded in parallel. Tests lower it (`journal/wide-files.md`).
    pub chunk_size_kib: f64,
    /// Off, a read covers all of its last index window. It is then repeated less often, but queries fetch 10% more
    /// bytes. Turn it off if sites have bandwidth to spare (`journal/range-sizes.md`).
    pub interpolates_range_end: bool,
    /// Limits the shards within a worker to `2^max_shard_shift` bases. Tests lower it (`journal/shared-scans.md`).
    pub max_shard_shift: u8,
    /// The time in which a worker checks the version of each file that no query reads. Tests lower it.
    pub recheck_period_s: f64,
}

impl Default for WorkerTuning {
    fn default() -> Self {
        Self {
            reserves_decode_threads: true,
            reserves_network_threads: true,
            scan_niceness: 20,
            caches_windows: true,
            caches_region_sums: true,
            caches_shard_totals: true,
            caches_shard_rows: true,
            caches_common_sums: true,
            reads_region_counts: true,
            reads_ahead: true,
            min_common_carrier_count: 20,
            reads_small_regions_directly: true,
            shares_scans: true,
            keeps_resident_keys: true,
            prefetches_indexes: true,
            merges_ranges: true,
            chunk_size_kib: 2048.0,
            interpolates_range_end: true,
            max_shard_shift: 32,
            recheck_period_s: 600.0,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct QueryTuning {
    /// The least source size of a run, the consecutive shards that one reader serves. Tests lower it.
    pub run_size_kib: u64,
    /// The row batches that one query holds or has requested. The rest waits on disk. Tests lower it. With 0, even the
    /// last batch does.
    pub row_buffer_kib: u64,
    /// The least time between two rounds of a query with `wait_for_sites`. Tests lower it.
    pub min_round_interval_ms: u64,
    /// A query with `wait_for_sites` stores its parts and runs a second round even if every site has answered. Only tests
    /// turn it on.
    pub ends_from_stored_parts: bool,
    /// Unless it is 0, the evaluation of a watch of a variant at this position panics. Only tests set it.
    pub panicking_watch_position: u64,
    /// The recent queries of a block after which a coordinator loads it. Tests lower it.
    pub hot_block_query_count: u32,
    /// The least time from the end of one load of a block to the start of the next. Tests lower it.
    pub hot_block_load_interval_ms: u64,
    /// A plan of fewer bytes is not classed by the length of its regions. Tests lower it.
    pub negligible_plan_kib: u64,
    /// Asks the workers which datasets have anything to say before it plans their tasks. Turn it off only to measure
    /// it (journal/compiled-plans.md).
    pub probes_datasets: bool,
    /// Workers sum the resident counts of an annotation. Turn it off only to measure it (journal/annotating-files.md).
    pub sums_resident_counts: bool,
    /// A scope with at most this many datasets uses a hot block without a probe. Tests lower it.
    pub max_small_scope_dataset_count: usize,
    pub placement: Placement,
    /// Gives the readers of a congested site equal shares of the uncached tasks. Turn it off only to measure it
    /// (journal/placement.md).
    pub balances_readers: bool,
    /// Sends a late interactive task to a second reader too, under a budget. Turn it off only to
    /// measure it (journal/worker-failover.md).
    pub hedge_tasks: bool,
    /// Gives the last scan tasks of a worker that decodes too slowly to idle readers. Turn it off
    /// only to measure it (journal/scale-out.md).
    pub steal_tasks: bool,
}

/// Which of a site's readers gets a task (journal/placement.md).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Placement {
    /// Each run of shards has its own reader, so a query can use all of the site's permits. The summaries of one site
    /// share their runs.
    #[default]
    Window,
    /// As `Window`, but the summaries of all sites rank their readers alike, so a small query needs the fewest workers.
    /// It is off because one worker then does all of a query's work, and that of a hot gene; select it if there are many
    /// more sites than workers, and most queries are variants (journal/memory-by-range.md).
    Range,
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
            min_round_interval_ms: 1000,
            ends_from_stored_parts: false,
            panicking_watch_position: 0,
            hot_block_query_count: 5,
            hot_block_load_interval_ms: 1000,
            negligible_plan_kib: 16 << 10,
            probes_datasets: true,
            sums_resident_counts: true,
            max_small_scope_dataset_count: 256,
            placement: Placement::Window,
            balances_readers: true,
            hedge_tasks: true,
            steal_tasks: true,
        }
    }
}
