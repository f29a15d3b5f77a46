//! The memory of resident data. Each dataset has its own segments, so a purge touches no other dataset.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use fedvar_protocol::resident::{ResidentReport, ResidentSection, Segment, SegmentId};
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use super::segment::{find_page, measure_segment};
use crate::dataset::{LoadId, LoadedDataset};

/// A segment evicts those of a later priority, and no others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    FirstKeys,
    FirstCounts,
    SecondKeys,
    SecondCounts,
    /// This worker has lost the site, and may regain it before the data expires.
    Unassigned,
}

const PRIORITY_COUNT: usize = Priority::Unassigned as usize + 1;

impl Priority {
    pub fn is_first_copy(self) -> bool {
        self <= Self::FirstCounts
    }
}

struct Entry {
    segment: Arc<Segment>,
    priority: Priority,
}

#[derive(Default)]
struct Segments {
    entries: BTreeMap<SegmentId, Entry>,
    /// The memory by priority, and by section.
    priority_sizes: [u64; PRIORITY_COUNT],
    section_sizes: [u64; 2],
    /// The stored size of the pages of the first copies that are assigned, and of those that are held.
    assigned_size: u64,
    loaded_size: u64,
    /// The most important segment that is missing for a lack of memory, with its size.
    refusal: Option<(Priority, u64)>,
    /// Nothing has expired since the last assignment.
    is_assigned: bool,
    has_ended_load: bool,
}

fn sum_page_sizes(segment: &Segment) -> u64 {
    segment.pages.iter().map(|page| u64::from(page.size)).sum()
}

impl Segments {
    fn insert_entry(&mut self, id: SegmentId, entry: Entry, totals: &mut [u64; PRIORITY_COUNT]) {
        self.remove_entry(id, totals);
        let size = measure_segment(&entry.segment);
        totals[entry.priority as usize] += size;
        self.priority_sizes[entry.priority as usize] += size;
        self.section_sizes[id.section as usize] += size;
        self.loaded_size += if entry.priority.is_first_copy() { sum_page_sizes(&entry.segment) } else { 0 };
        self.entries.insert(id, entry);
    }

    fn remove_entry(&mut self, id: SegmentId, totals: &mut [u64; PRIORITY_COUNT]) -> Option<Entry> {
        let entry = self.entries.remove(&id)?;
        let size = measure_segment(&entry.segment);
        totals[entry.priority as usize] -= size;
        self.priority_sizes[entry.priority as usize] -= size;
        self.section_sizes[id.section as usize] -= size;
        self.loaded_size -= if entry.priority.is_first_copy() { sum_page_sizes(&entry.segment) } else { 0 };
        Some(entry)
    }

    fn record_refusal(&mut self, priority: Priority, size: u64) {
        if priority != Priority::Unassigned {
            self.refusal = self.refusal.into_iter().chain([(priority, size)]).min();
        }
    }
}

/// The resident data of one dataset.
#[derive(Default)]
pub(crate) struct ResidentData {
    segments: RwLock<Segments>,
    /// Wakes the dataset's maintenance after a purge or an expiry.
    pub(super) removal: Notify,
}

impl ResidentData {
    /// Returns the page at `range` of the summary. A Counts page is compressed.
    pub fn get_page(&self, section: ResidentSection, range: &Range<u64>) -> Option<Bytes> {
        let segments = self.segments.read();
        let (id, entry) = segments.entries.range(..=SegmentId { section, offset: range.start }).next_back()?;
        (id.section == section).then(|| find_page(&entry.segment, range))?
    }

    pub(super) fn get_segment(&self, id: SegmentId) -> Option<Arc<Segment>> {
        Some(self.segments.read().entries.get(&id)?.segment.clone())
    }

    /// Returns whether the first copies have been loaded, as far as the memory and the site allowed.
    pub(super) fn has_ended_load(&self) -> bool {
        self.segments.read().has_ended_load
    }

    pub(super) fn set_load_ended(&self, has_ended: bool) {
        self.segments.write().has_ended_load = has_ended;
    }

    pub fn add_to_report(&self, report: &mut ResidentReport) {
        let segments = self.segments.read();
        report.byte_count += segments.section_sizes.iter().sum::<u64>();
        report.assigned_size += segments.assigned_size;
        report.loaded_size += segments.loaded_size;
    }
}

#[derive(Default)]
struct StoreState {
    datasets: HashMap<LoadId, Arc<ResidentData>>,
    /// By priority.
    sizes: [u64; PRIORITY_COUNT],
}

impl StoreState {
    /// Evicts up to `size` bytes of the last priority from one dataset.
    fn evict_segments(&mut self, size: u64) {
        let last_index = self.sizes.iter().rposition(|&size| size > 0).expect("there is a segment to evict");
        let data = self.datasets.values().find(|data| data.segments.read().priority_sizes[last_index] > 0);
        let mut segments = data.expect("the sizes are those of the datasets").segments.write();
        let entries = segments.entries.iter().rev().filter(|(_, entry)| entry.priority as usize == last_index);
        let (mut evicted_size, mut evictions) = (0, Vec::new());
        for (&id, entry) in entries {
            evictions.push((id, entry.priority, measure_segment(&entry.segment)));
            evicted_size += measure_segment(&entry.segment);
            if evicted_size >= size {
                break;
            }
        }
        for (id, priority, size) in evictions {
            segments.remove_entry(id, &mut self.sizes);
            segments.record_refusal(priority, size);
        }
    }
}

/// Every change takes its lock, and then that of a dataset. A lookup takes only the latter.
pub(crate) struct ResidentStore {
    capacity: u64,
    state: Mutex<StoreState>,
    size: AtomicU64,
}

impl ResidentStore {
    pub fn new(capacity: u64) -> Self {
        Self { capacity, state: Mutex::default(), size: AtomicU64::new(0) }
    }

    pub fn get_size(&self) -> u64 {
        self.size.load(Relaxed)
    }

    pub fn get_section_size(&self, section: ResidentSection) -> u64 {
        self.state.lock().datasets.values().map(|data| data.segments.read().section_sizes[section as usize]).sum()
    }

    fn has_room(&self, state: &StoreState, priority: Priority, size: u64) -> bool {
        state.sizes[..=priority as usize].iter().sum::<u64>() + size <= self.capacity
    }

    /// Returns whether a segment of `size` would be kept. If not, the dataset's next load waits for that room.
    pub(super) fn admit_segment(&self, dataset: &LoadedDataset, priority: Priority, size: u64) -> bool {
        let has_room = self.has_room(&self.state.lock(), priority, size);
        if !has_room {
            dataset.resident.segments.write().record_refusal(priority, size);
        }
        has_room
    }

    /// Returns whether data of `dataset` has expired, or was refused or evicted and now has room.
    pub(super) fn needs_load(&self, dataset: &LoadedDataset) -> bool {
        let (state, segments) = (self.state.lock(), dataset.resident.segments.read());
        !segments.is_assigned || segments.refusal.is_some_and(|(priority, size)| self.has_room(&state, priority, size))
    }

    pub(super) fn insert_segment(
        &self,
        dataset: &LoadedDataset,
        id: SegmentId,
        priority: Priority,
        segment: Arc<Segment>,
    ) {
        let (state, size) = (&mut *self.state.lock(), measure_segment(&segment));
        // A purge can have run since the load started.
        if dataset.is_unloaded() {
            return;
        }
        if !self.has_room(state, priority, size) {
            return dataset.resident.segments.write().record_refusal(priority, size);
        }
        while let Some(excess_size @ 1..) = (state.sizes.iter().sum::<u64>() + size).checked_sub(self.capacity) {
            state.evict_segments(excess_size);
        }
        state.datasets.entry(dataset.load_id).or_insert_with(|| dataset.resident.clone());
        dataset.resident.segments.write().insert_entry(id, Entry { segment, priority }, &mut state.sizes);
        self.size.store(state.sizes.iter().sum(), Relaxed);
    }

    /// Gives each segment of `data` the priority that `get_priority` returns, and removes it for `None`.
    /// `assigned_size` is the stored size of the pages of all first copies.
    pub(super) fn assign_segments(
        &self,
        data: &ResidentData,
        assigned_size: u64,
        get_priority: impl Fn(SegmentId) -> Option<Priority>,
    ) {
        let (state, segments) = (&mut *self.state.lock(), &mut *data.segments.write());
        let changes = segments.entries.iter().filter(|(id, entry)| get_priority(**id) != Some(entry.priority));
        for id in Vec::from_iter(changes.map(|(&id, _)| id)) {
            if let Some((entry, priority)) = segments.remove_entry(id, &mut state.sizes).zip(get_priority(id)) {
                segments.insert_entry(id, Entry { priority, ..entry }, &mut state.sizes);
            }
        }
        (segments.assigned_size, segments.refusal, segments.is_assigned) = (assigned_size, None, true);
        self.size.store(state.sizes.iter().sum(), Relaxed);
    }

    /// Removes all data of `dataset`, which has expired or is unloaded.
    pub fn remove_dataset(&self, dataset: &LoadedDataset) {
        let state = &mut *self.state.lock();
        if state.datasets.remove(&dataset.load_id).is_some() {
            let segments = &mut *dataset.resident.segments.write();
            state.sizes.iter_mut().zip(segments.priority_sizes).for_each(|(total, size)| *total -= size);
            *segments = Segments { assigned_size: segments.assigned_size, has_ended_load: true, ..Segments::default() };
            self.size.store(state.sizes.iter().sum(), Relaxed);
        } else if !dataset.is_unloaded() {
            return;
        }
        dataset.resident.removal.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::super::segment::build_segment;
    use super::*;

    const PAGE_SIZE: u64 = 10_000;

    fn create_dataset() -> LoadedDataset {
        LoadedDataset::new(Arc::default(), Default::default(), None, 32)
    }

    fn insert_page(store: &ResidentStore, dataset: &LoadedDataset, index: u64, priority: Priority) {
        let id = SegmentId { section: ResidentSection::Keys, offset: index * PAGE_SIZE };
        let segment = build_segment(id.section, &[(id.offset, vec![0; PAGE_SIZE as usize].into())]);
        store.insert_segment(dataset, id, priority, segment.into());
    }

    fn count_pages(dataset: &LoadedDataset) -> usize {
        let ranges = (0..10).map(|index| index * PAGE_SIZE..(index + 1) * PAGE_SIZE);
        ranges.filter(|range| dataset.resident.get_page(ResidentSection::Keys, range).is_some()).count()
    }

    #[test]
    fn first_copy_evicts_only_second_copies() {
        let (store, datasets) = (ResidentStore::new(7 * PAGE_SIZE / 2), [(); 2].map(|()| create_dataset()));
        store.assign_segments(&datasets[0].resident, 0, |_| None);
        (0..5).for_each(|index| insert_page(&store, &datasets[0], index, Priority::SecondKeys));
        (0..2).for_each(|index| insert_page(&store, &datasets[1], index, Priority::FirstKeys));
        assert_eq!(datasets.each_ref().map(count_pages), [1, 2]);
        (2..5).for_each(|index| insert_page(&store, &datasets[1], index, Priority::FirstKeys));
        assert_eq!(datasets.each_ref().map(count_pages), [0, 3]);
        assert!(!store.needs_load(&datasets[0]));
        store.remove_dataset(&datasets[1]);
        assert!(store.needs_load(&datasets[0]) && store.get_size() == 0);
    }

    #[test]
    fn unloaded_dataset_gets_no_segment() {
        let (store, dataset) = (ResidentStore::new(10 * PAGE_SIZE), create_dataset());
        dataset.mark_unloaded();
        insert_page(&store, &dataset, 0, Priority::FirstKeys);
        assert_eq!((count_pages(&dataset), store.get_size()), (0, 0));
    }
}
