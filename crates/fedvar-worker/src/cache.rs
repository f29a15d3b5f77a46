//! The bounded memory for data that derives from members' files.

use std::sync::Arc;

use fedvar_formats::Index;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};

use crate::dataset::{LoadId, LoadedDataset};

/// The bytes that the cache's own tables use for an entry.
const ENTRY_OVERHEAD_SIZE: usize = 128;

#[derive(Clone)]
struct IndexWeighter;

impl Weighter<(LoadId, u32), Arc<Index>> for IndexWeighter {
    fn weight(&self, _: &(LoadId, u32), index: &Arc<Index>) -> u64 {
        (ENTRY_OVERHEAD_SIZE + index.memory_size()) as u64
    }
}

pub(crate) struct Cache {
    indexes: quick_cache::sync::Cache<(LoadId, u32), Arc<Index>, IndexWeighter>,
}

impl Cache {
    pub fn new(capacity: u64) -> Self {
        // An entry must fit in one shard, and one index can take most of the capacity.
        let options =
            OptionsBuilder::new().shards(1).weight_capacity(capacity).estimated_items_capacity(1 << 12).build();
        let options = options.expect("the capacities are set");
        let lifecycle = DefaultLifecycle::default();
        Self { indexes: quick_cache::sync::Cache::with_options(options, IndexWeighter, Default::default(), lifecycle) }
    }

    pub fn get_index(&self, dataset: &LoadedDataset, file_number: u32) -> Option<Arc<Index>> {
        self.indexes.get(&(dataset.load_id, file_number))
    }

    pub fn insert_index(&self, dataset: &LoadedDataset, file_number: u32, index: Arc<Index>) {
        self.indexes.insert((dataset.load_id, file_number), index);
        // A purge can have run since the load started.
        if dataset.is_unloaded() {
            self.indexes.remove(&(dataset.load_id, file_number));
        }
    }

    pub fn purge_datasets(&self, load_ids: &[LoadId]) {
        self.indexes.retain(|(load_id, _), _| !load_ids.contains(load_id));
    }
}
