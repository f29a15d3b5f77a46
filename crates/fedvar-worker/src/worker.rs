//! The state that all calls to a worker share.

use std::sync::Arc;

use fedvar_protocol::tuning::WorkerTuning;
use fedvar_reference::ReferenceStore;
use fedvar_rpc::Transport;
use fedvar_storage::Storage;
use prometheus_client::registry::Registry;
use tokio::runtime::Handle;

use crate::WorkerConfig;
use crate::cache::Cache;
use crate::cache::loading::LoadingDatasets;
use crate::dataset::store::DatasetStore;
use crate::metrics::WorkerMetrics;
use crate::schedule::decode_pool::DecodePool;
use crate::schedule::group_memory::GroupMemory;
use crate::schedule::memory_budget::MemoryBudget;
use crate::schedule::scan_runtime::start_scan_runtime;
use crate::source::file::shard_jobs::ShardJobs;
use crate::source::file::windows::WindowLoads;
use crate::source::indexes::EntryLoads;
use crate::source::versions::SharedRequests;
use crate::task::calls::{CallMetrics, CallScheduler};
use crate::task::list_sums::RangeLocks;
use crate::task::shared_specs::SharedSpecs;

/// The turns for memory that a site's oldest work gets after each turn of the users' rotation (journal/scan-order.md).
const OLDEST_QUERY_TURN_COUNT: u32 = 1;
/// The compressed bytes in flight, for each work class.
const READ_MEMORY_SIZES: [u64; 3] = [128 << 20, 384 << 20, 128 << 20];
/// The estimated source size of the jobs in progress, for each work class.
const JOB_MEMORY_SIZES: [u64; 3] = [256 << 20, 192 << 20, 96 << 20];
/// The bitmaps and counts of the tasks with many groups, in each tier.
const GROUP_MEMORY_SIZE: u64 = 512 << 20;
/// The parsed headers and indexes of the files that are being registered.
const INSPECTION_MEMORY_SIZE: u64 = 384 << 20;

pub(crate) struct Worker {
    pub tuning: WorkerTuning,
    pub calls: CallScheduler,
    pub shared_specs: SharedSpecs,
    pub storage: Storage,
    pub transport: Transport,
    pub datasets: Arc<DatasetStore>,
    pub cache: Arc<Cache>,
    pub pool: DecodePool,
    pub range_locks: RangeLocks,
    /// `None` if scans share the threads of interactive tasks.
    pub scan_runtime: Option<Handle>,
    pub read_memory: [Arc<MemoryBudget>; 3],
    pub job_memory: [Arc<MemoryBudget>; 3],
    pub group_memory: GroupMemory,
    pub inspection_memory: Arc<MemoryBudget>,
    pub entry_loads: EntryLoads,
    pub window_loads: WindowLoads,
    pub shard_jobs: ShardJobs,
    pub shared_requests: SharedRequests,
    pub loading_datasets: LoadingDatasets,
    pub metrics: WorkerMetrics,
}

impl Worker {
    pub fn start(
        config: &WorkerConfig,
        tuning: WorkerTuning,
        storage: Storage,
        transport: Transport,
        registry: &mut Registry,
    ) -> std::io::Result<Self> {
        let references = ReferenceStore::new(config.data_directory.join("references"));
        let (cache, metrics) = (Arc::new(Cache::new(config.get_cache_size())), WorkerMetrics::new(registry));
        let create_budget = |size| MemoryBudget::new(size, OLDEST_QUERY_TURN_COUNT);
        let call_metrics = CallMetrics {
            tasks: metrics.tasks.clone(),
            pending_tasks: metrics.pending_tasks.clone(),
            failed_tasks: metrics.failed_tasks.clone(),
        };
        Ok(Self {
            calls: CallScheduler::new(call_metrics),
            shared_specs: SharedSpecs::default(),
            storage,
            transport: transport.clone(),
            datasets: Arc::new(DatasetStore::new(transport, references, cache.clone(), tuning.max_shard_shift)),
            cache,
            range_locks: RangeLocks::default(),
            pool: DecodePool::start(config.get_decode_thread_count(), &tuning, metrics.decode_microseconds.clone())?,
            scan_runtime: tuning.reserves_network_threads.then(start_scan_runtime).transpose()?,
            read_memory: READ_MEMORY_SIZES.map(create_budget),
            job_memory: JOB_MEMORY_SIZES.map(create_budget),
            group_memory: GroupMemory::new(|| create_budget(GROUP_MEMORY_SIZE)),
            inspection_memory: create_budget(INSPECTION_MEMORY_SIZE),
            entry_loads: EntryLoads::default(),
            window_loads: WindowLoads::default(),
            shard_jobs: ShardJobs::default(),
            shared_requests: SharedRequests::default(),
            loading_datasets: LoadingDatasets::default(),
            metrics,
            tuning,
        })
    }
}
