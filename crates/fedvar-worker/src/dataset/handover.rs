//! Passes the cached indexes of a replaced dataset to its replacement, so that unchanged ones are not read again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use fedvar_formats::Index;
use fedvar_formats::summary::PagedSummary;
use fedvar_protocol::Digest;
use fedvar_protocol::dataset::{Dataset, DatasetVersion};
use fedvar_protocol::task::WorkClass;
use foldhash::HashMap;

use super::LoadedDataset;
use crate::cache::{Cache, CacheKey};

/// A reader of the site loads the replacement within a second. Any other worker never does.
const MAX_AGE: Duration = Duration::from_secs(30);

pub(super) struct IndexHandover {
    pub replaced: Arc<Dataset>,
    /// The versions that appeared at the site when the dataset was retired. One of them can be its replacement.
    pub candidates: Vec<DatasetVersion>,
    start_time: Instant,
    indexes: HashMap<Digest, Arc<Index>>,
    summary_heads: HashMap<Digest, Arc<PagedSummary>>,
}

impl IndexHandover {
    pub fn collect(cache: &Cache, dataset: &LoadedDataset, candidates: Vec<DatasetVersion>) -> Self {
        let (mut indexes, mut summary_heads) = (HashMap::default(), HashMap::default());
        for (file_number, file) in (0..).zip(&dataset.files.files) {
            indexes.extend(Some(file.index_digest).zip(cache.get_value(dataset, CacheKey::Index { file_number })));
        }
        for file_number in 0..dataset.get_file_count() {
            let digest = dataset.find_summary(file_number).map(|pin| pin.head_digest);
            summary_heads.extend(digest.zip(cache.get_value(dataset, CacheKey::SummaryHead { file_number })));
        }
        Self { replaced: dataset.definition.clone(), candidates, start_time: Instant::now(), indexes, summary_heads }
    }

    pub fn is_expired(&self) -> bool {
        self.candidates.is_empty() || self.start_time.elapsed() > MAX_AGE
    }

    /// Caches the indexes and heads for each file of `dataset` that has the same digest.
    pub fn transfer(self, cache: &Cache, dataset: &LoadedDataset) {
        for (file_number, file) in (0..).zip(&dataset.files.files) {
            if let Some(index) = self.indexes.get(&file.index_digest) {
                let key = CacheKey::Index { file_number };
                cache.insert_value(dataset, key, WorkClass::Scan, index.clone(), index.memory_size());
            }
        }
        for file_number in 0..dataset.get_file_count() {
            if let Some(head) =
                dataset.find_summary(file_number).and_then(|pin| self.summary_heads.get(&pin.head_digest))
            {
                let key = CacheKey::SummaryHead { file_number };
                cache.insert_value(dataset, key, WorkClass::Scan, head.clone(), head.memory_size());
            }
        }
    }
}
