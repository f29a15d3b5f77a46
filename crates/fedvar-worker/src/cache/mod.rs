//! The bounded memory for everything that derives from members' files.
//!
//! Scans write to a small partition of their own, so they cannot evict what interactive queries use.
//! The rows that scans decode fill whatever memory is left, and give it up to any other entry.

pub(crate) mod common_sums;
pub(crate) mod loading;
pub(crate) mod maintenance;
pub(crate) mod single_flight;

use std::any::Any;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_evaluate::{Detail, TotalsKey};
use fedvar_protocol::task::WorkClass;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};

use self::common_sums::CommonSums;
use crate::dataset::{LoadId, LoadedDataset};
use crate::resident::ResidentStore;
use crate::task::region_sums::RegionKey;

/// The bytes that the cache's tables and the allocator use for an entry.
const ENTRY_OVERHEAD_SIZE: usize = 160;
const SCAN_PARTITION_DIVISOR: u64 = 8;
/// Most pages are never used again, and filling gigabytes with them costs a page fault for each 4 KiB.
const RECENT_PARTITION_SIZE: u64 = 64 << 20;
/// The page faults for up to this many bytes cost a fraction of the read that they can save (journal/page-admission.md).
const MAX_KEPT_READ_SIZE: u64 = 32 << 10;
/// Its entries are so small that gigabytes of them would make each purge slow.
const MAX_REGION_SUMS_PARTITION_SIZE: u64 = 24 << 20;
const REGION_SUMS_PARTITION_DIVISOR: u64 = 64;
/// Each probe of a region locks a shard for each of its datasets.
const REGION_SUMS_SHARD_COUNT: usize = 32;
/// The assumed mean size of an entry, from which the number of remembered evictions follows.
const TYPICAL_ENTRY_SIZE: u64 = 8 << 10;
/// A cache of 1% of the source bytes can hold all rows whose source is this many times their size.
const MIN_SAVING_FACTOR: u64 = 100;

/// A window or a shard, with the margin that it was decoded with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct CellKey {
    pub contig_number: u32,
    pub cell: u64,
    pub right_margin: u64,
    pub calls: fedvar_evaluate::CallFilter,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum CacheKey {
    Index {
        file_number: u32,
    },
    SummaryHead {
        file_number: u32,
    },
    SummaryPage {
        file_number: u32,
        offset: u64,
    },
    /// See [`fedvar_formats::summary::MaskedPlan`].
    MaskedPage {
        contig_number: u32,
        start: u64,
    },
    /// See [`fedvar_formats::summary::WithdrawnCount`].
    WithdrawnPage {
        offset: u64,
    },
    SliceTotals {
        offset: u64,
        totals: TotalsKey,
    },
    RegionSums(RegionKey),
    /// Identifies only a load, whose result the dataset keeps.
    RemainingStrata {
        contig_number: u32,
    },
    /// Identifies only a load, whose result the dataset keeps.
    Sexes,
    /// The same.
    InferredMales,
    Sheet {
        min_cohort_size: u32,
        columns_hash: u64,
    },
    Window(CellKey, Detail),
    ShardTotals {
        cell: CellKey,
        pass_only: bool,
    },
    ShardRows(CellKey),
    /// Belongs to the first of several datasets, and is purged with any of them.
    CommonSums {
        contig_number: u32,
        range_index: u64,
        totals: TotalsKey,
        datasets_hash: u64,
    },
}

#[derive(Clone)]
struct Entry {
    value: Arc<dyn Any + Send + Sync>,
    size: u64,
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<(LoadId, CacheKey), Entry> for EntryWeighter {
    fn weight(&self, _: &(LoadId, CacheKey), entry: &Entry) -> u64 {
        entry.size
    }
}

type Partition = quick_cache::sync::Cache<(LoadId, CacheKey), Entry, EntryWeighter>;

fn create_partition(capacity: u64) -> Partition {
    // An entry must fit in one shard of the table, and one index can take most of the capacity.
    create_sharded_partition(capacity, 1)
}

fn create_sharded_partition(capacity: u64, shard_count: usize) -> Partition {
    let item_count = (capacity / TYPICAL_ENTRY_SIZE).clamp(64, 1 << 20) as usize;
    let options = OptionsBuilder::new()
        .shards(shard_count)
        .weight_capacity(capacity)
        .estimated_items_capacity(item_count)
        .build();
    let options = options.expect("both capacities are set");
    Partition::with_options(options, EntryWeighter, Default::default(), DefaultLifecycle::default())
}

/// The allocator rounds each size up to one of four classes for each power of two.
pub(crate) fn measure_page(page: &Bytes) -> usize {
    page.len() + page.len() / 8
}

pub(crate) struct Cache {
    capacity: u64,
    /// Its capacity shrinks by the size of the resident data.
    main: Partition,
    scan: Partition,
    /// In a large cache, the pages of large reads that were used once. A second use moves a page to `main`.
    recent: Partition,
    region_sums: Partition,
    /// Change it through [`Self::update_resident`], unless its size stays.
    pub resident: ResidentStore,
    /// Its capacity is what the others do not use.
    rows: Partition,
}

impl Cache {
    pub fn new(capacity: u64) -> Self {
        let scan_capacity = capacity / SCAN_PARTITION_DIVISOR;
        let recent_capacity = if capacity >= 16 * RECENT_PARTITION_SIZE { RECENT_PARTITION_SIZE } else { 0 };
        let sums_capacity = (capacity / REGION_SUMS_PARTITION_DIVISOR).min(MAX_REGION_SUMS_PARTITION_SIZE);
        Self {
            capacity,
            // A quarter of the cache is left to indexes and to the data that queries ask for.
            resident: ResidentStore::new(capacity / 4 * 3),
            main: create_partition(capacity - scan_capacity - recent_capacity - sums_capacity),
            region_sums: create_sharded_partition(sums_capacity, REGION_SUMS_SHARD_COUNT),
            recent: create_partition(recent_capacity),
            scan: create_partition(scan_capacity),
            rows: create_partition(capacity),
        }
    }

    /// The caller confirms the versions of the files that the value derives from.
    pub fn get_value<T: Any + Send + Sync>(&self, dataset: &LoadedDataset, key: CacheKey) -> Option<Arc<T>> {
        let entry = match (dataset.load_id, key) {
            key @ (_, CacheKey::ShardRows(_)) => self.rows.get(&key),
            key @ (_, CacheKey::RegionSums(_)) => self.region_sums.get(&key),
            key => self.main.get(&key).or_else(|| self.scan.get(&key)).or_else(|| self.promote_entry(dataset, key.1)),
        };
        entry?.value.downcast().ok()
    }

    /// It does not count as a use of the entry.
    pub fn contains_entry(&self, dataset: &LoadedDataset, key: CacheKey) -> bool {
        self.list_partitions().iter().any(|partition| partition.contains_key(&(dataset.load_id, key)))
    }

    fn promote_entry(&self, dataset: &LoadedDataset, key: CacheKey) -> Option<Entry> {
        let entry = self.recent.peek(&(dataset.load_id, key))?;
        self.insert_entry(&self.main, dataset, key, entry.clone());
        self.recent.remove(&(dataset.load_id, key));
        Some(entry)
    }

    pub fn insert_value(
        &self,
        dataset: &LoadedDataset,
        key: CacheKey,
        class: WorkClass,
        value: Arc<impl Any + Send + Sync>,
        size: usize,
    ) {
        let size = (ENTRY_OVERHEAD_SIZE + size) as u64;
        let has_free_capacity = || self.main.weight() + size <= self.main.capacity();
        let partition = match key {
            CacheKey::ShardRows(_) => &self.rows,
            CacheKey::ShardTotals { .. } => &self.scan,
            CacheKey::Window(..) => &self.main,
            CacheKey::RegionSums(_) => &self.region_sums,
            _ if class != WorkClass::Scan => &self.main,
            CacheKey::Index { .. } | CacheKey::SummaryHead { .. } if has_free_capacity() => &self.main,
            _ => &self.scan,
        };
        self.insert_entry(partition, dataset, key, Entry { value, size });
    }

    /// Inserts one of the pages that a task has read, which have `read_size` bytes together.
    pub fn insert_page(&self, dataset: &LoadedDataset, key: CacheKey, class: WorkClass, page: Bytes, read_size: u64) {
        let size = (ENTRY_OVERHEAD_SIZE + measure_page(&page)) as u64;
        let is_kept = read_size <= MAX_KEPT_READ_SIZE && self.has_capacity_for_pages(class);
        let partition = match class {
            WorkClass::Scan => &self.scan,
            WorkClass::Interactive if !is_kept && size < self.recent.capacity() / 2 => &self.recent,
            _ => &self.main,
        };
        self.insert_entry(partition, dataset, key, Entry { value: Arc::new(page), size });
    }

    /// Returns whether pages that may never be used again evict nothing, and leave capacity for prefetching.
    pub fn has_capacity_for_pages(&self, class: WorkClass) -> bool {
        let partition = if class == WorkClass::Scan { &self.scan } else { &self.main };
        partition.weight() < partition.capacity() / 3 * 2
    }

    fn insert_entry(&self, partition: &Partition, dataset: &LoadedDataset, key: CacheKey, entry: Entry) {
        let key = (dataset.load_id, key);
        partition.insert(key, entry);
        // Only the rows give up memory to other entries.
        if !self.rows.is_empty() {
            self.divide_capacity();
        }
        // A purge can have run since the load started.
        if dataset.is_unloaded() {
            partition.remove(&key);
        }
    }

    pub fn get_size(&self) -> u64 {
        self.list_partitions().map(Partition::weight).iter().sum::<u64>() + self.resident.get_size()
    }

    fn list_partitions(&self) -> [&Partition; 5] {
        [&self.main, &self.recent, &self.region_sums, &self.scan, &self.rows]
    }

    /// Once three quarters of the rows' capacity are used, the rest goes to the rows that save the most bytes.
    pub fn admits_rows(&self, size: usize, source_size: u64) -> bool {
        self.divide_capacity();
        self.rows.weight() + size as u64 <= self.rows.capacity() / 4 * 3
            || source_size >= MIN_SAVING_FACTOR * size as u64
    }

    pub fn update_resident(&self, update: impl FnOnce(&ResidentStore)) {
        update(&self.resident);
        self.divide_capacity();
    }

    fn divide_capacity(&self) {
        let scan_capacity = self.capacity.saturating_sub(self.resident.get_size()) / SCAN_PARTITION_DIVISOR;
        if scan_capacity != self.scan.capacity() {
            self.scan.set_capacity(scan_capacity);
        }
        let reserved_size = self.recent.capacity() + self.region_sums.capacity() + self.resident.get_size();
        let main_capacity = self.capacity.saturating_sub(self.scan.capacity() + reserved_size);
        if main_capacity != self.main.capacity() {
            self.main.set_capacity(main_capacity);
        }
        self.rows.set_capacity(self.capacity.saturating_sub(self.main.weight() + self.scan.weight() + reserved_size));
    }

    pub fn has_capacity(&self) -> bool {
        self.main.capacity() >= TYPICAL_ENTRY_SIZE
    }

    /// Prefetching leaves a quarter of the main partition to the data that queries ask for.
    pub fn has_capacity_for_prefetch(&self) -> bool {
        self.main.weight() < self.main.capacity() / 4 * 3
    }

    pub fn purge_datasets(&self, datasets: &[Arc<LoadedDataset>]) {
        datasets.iter().for_each(|dataset| self.resident.remove_dataset(dataset));
        let load_ids: foldhash::HashSet<_> = datasets.iter().map(|dataset| dataset.load_id).collect();
        for partition in self.list_partitions() {
            partition.retain(|(load_id, key), entry| {
                let sums = matches!(key, CacheKey::CommonSums { .. }).then(|| entry.value.downcast_ref::<CommonSums>());
                let other_ids = sums.flatten().map_or(&[][..], |sums| &sums.load_ids);
                !other_ids.iter().chain([load_id]).any(|load_id| load_ids.contains(load_id))
            });
        }
        self.divide_capacity();
    }

    /// Takes the lock for one entry at a time, so that queries continue meanwhile.
    pub fn remove_entries(&self, is_removed: impl Fn(LoadId, CacheKey) -> bool) {
        for partition in self.list_partitions() {
            for (key, _) in partition.iter().filter(|&((load_id, key), _)| is_removed(load_id, key)) {
                partition.remove(&key);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scan_evicts_no_interactive_entry() {
        let (cache, dataset) = (Cache::new(1 << 20), LoadedDataset::new(Arc::default(), Default::default(), None, 32));
        let insert_entry = |key, class| cache.insert_value(&dataset, key, class, Arc::new(7u8), 10_000);
        let interactive_keys = || (0..50).map(|offset| CacheKey::SummaryPage { file_number: 0, offset });
        interactive_keys().for_each(|key| insert_entry(key, WorkClass::Interactive));
        for file_number in 1..1000 {
            let shard =
                CellKey { contig_number: 0, cell: file_number.into(), right_margin: 0, calls: Default::default() };
            for key in [
                CacheKey::ShardRows(shard),
                CacheKey::Index { file_number },
                CacheKey::SummaryPage { file_number, offset: 0 },
            ] {
                insert_entry(key, WorkClass::Scan);
                cache.get_value::<u8>(&dataset, key);
            }
        }
        assert!(interactive_keys().all(|key| cache.get_value::<u8>(&dataset, key).is_some()));
        assert!(cache.get_size() <= 1 << 20);
        cache.purge_datasets(&[dataset.into()]);
        assert_eq!(cache.get_size(), 0);
    }

    #[test]
    fn page_of_a_small_read_outlasts_those_of_large_reads() {
        let (cache, dataset) = (Cache::new(1 << 30), LoadedDataset::new(Arc::default(), Default::default(), None, 32));
        let (create_key, page) =
            (|offset| CacheKey::SummaryPage { file_number: 0, offset }, Bytes::from(vec![0; 4096]));
        for offset in 0..100_000 {
            let read_size = if offset % 1000 == 0 { 4096 } else { 1 << 20 };
            cache.insert_page(&dataset, create_key(offset), WorkClass::Interactive, page.clone(), read_size);
        }
        assert!(cache.get_size() < RECENT_PARTITION_SIZE + (1 << 20));
        assert!(
            (0..100_000).step_by(1000).all(|offset| cache.get_value::<Bytes>(&dataset, create_key(offset)).is_some())
        );
    }

    #[test]
    fn unloaded_dataset_is_not_cached() {
        let (cache, dataset) = (Cache::new(1 << 20), LoadedDataset::new(Arc::default(), Default::default(), None, 32));
        dataset.mark_unloaded();
        cache.insert_value(&dataset, CacheKey::Index { file_number: 0 }, WorkClass::Interactive, Arc::new(7u8), 1);
        assert_eq!(cache.get_size(), 0);
    }
}
