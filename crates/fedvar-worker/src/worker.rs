//! The state that all calls to a worker share.

use std::sync::Arc;

use fedvar_reference::ReferenceStore;
use fedvar_storage::Storage;

use crate::WorkerConfig;
use crate::cache::Cache;
use crate::dataset_store::DatasetStore;
use crate::decode_pool::DecodePool;
use crate::indexes::IndexLoads;
use crate::memory_budget::MemoryBudget;

/// The compressed bytes in flight, for each work class.
const READ_MEMORY_SIZES: [u64; 3] = [128 << 20, 192 << 20, 192 << 20];

pub(crate) struct Worker {
    pub storage: Storage,
    pub references: Arc<ReferenceStore>,
    pub datasets: Arc<DatasetStore>,
    pub cache: Arc<Cache>,
    pub pool: DecodePool,
    /// By work class.
    pub read_memory: [Arc<MemoryBudget>; 3],
    pub index_loads: IndexLoads,
}

impl Worker {
    pub fn start(config: &WorkerConfig, storage: Storage, transport: fedvar_rpc::Transport) -> std::io::Result<Self> {
        let references = Arc::new(ReferenceStore::new(config.data_directory.join("references")));
        let cache = Arc::new(Cache::new(config.get_cache_size()));
        Ok(Self {
            storage,
            datasets: Arc::new(DatasetStore::new(transport, references.clone(), cache.clone())),
            references,
            cache,
            pool: DecodePool::start(config.get_decode_thread_count())?,
            read_memory: READ_MEMORY_SIZES.map(MemoryBudget::new),
            index_loads: IndexLoads::default(),
        })
    }
}
