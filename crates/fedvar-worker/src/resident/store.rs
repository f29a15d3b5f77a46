//! The memory of resident data. Each dataset has its own pages, so a purge touches no other dataset.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use fedvar_evaluate::KeyPage;
use fedvar_genome::interval::{Interval, MAX_POSITION};
use fedvar_protocol::resident::{PageId, ResidentReport, ResidentSection};
use foldhash::HashMap;
use parking_lot::{Mutex, RwLock, RwLockReadGuard};
use tokio::sync::Notify;

use crate::dataset::{LoadId, LoadedDataset};

/// The bytes that the tables and the allocator use for a page.
const PAGE_OVERHEAD_SIZE: u64 = 96;

/// A page evicts those of a later priority, and no others.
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

struct Page {
    content: Bytes,
    priority: Priority,
}

fn measure_page(content: &Bytes) -> u64 {
    PAGE_OVERHEAD_SIZE + content.len() as u64
}

struct ContigPages {
    /// The first position of each page.
    starts: Box<[u64]>,
    /// By page and by section.
    pages: Box<[[Option<Page>; 2]]>,
}

/// The resident pages of one dataset. It has no `Debug` implementation, which keeps their content out of logs.
#[derive(Default)]
pub(crate) struct DatasetPages {
    /// By contig number. Empty until the first assignment.
    contigs: Vec<ContigPages>,
    /// The memory by priority, and by section.
    priority_sizes: [u64; PRIORITY_COUNT],
    section_sizes: [u64; 2],
    /// The stored size of the first copies that are assigned, and of those that are held.
    assigned_size: u64,
    loaded_size: u64,
    /// The most important page that is missing for a lack of memory, with its size.
    refusal: Option<(Priority, u64)>,
    /// Nothing has expired since the last assignment.
    is_assigned: bool,
    has_ended_load: bool,
}

impl DatasetPages {
    #[inline]
    fn find_entry(&self, contig_number: u32, position: u64) -> Option<(Interval, &[Option<Page>; 2])> {
        let ContigPages { starts, pages } = self.contigs.get(contig_number as usize)?;
        let index = starts.partition_point(|&start| start <= position).checked_sub(1)?;
        let end = starts.get(index + 1).map_or(MAX_POSITION, |next_start| next_start - 1);
        Some((Interval::new(starts[index], end), &pages[index]))
    }

    /// Returns the Keys page that has `position`, if it is resident.
    #[inline]
    pub fn find_page(&self, contig_number: u32, position: u64) -> Option<KeyPage<'_>> {
        let (interval, [keys, counts]) = self.find_entry(contig_number, position)?;
        Some(KeyPage { interval, keys: &keys.as_ref()?.content, counts: counts.as_ref().map(|page| &*page.content) })
    }

    /// Returns what the block of `interval` is unpacked from, if that is resident.
    pub fn find_packed_block(&self, contig_number: u32, interval: Interval) -> Option<PackedBlock> {
        let (page_interval, [Some(keys), Some(counts)]) = self.find_entry(contig_number, interval.start)? else {
            return None;
        };
        let (keys, counts) = (keys.content.clone(), counts.content.clone());
        page_interval.contains(interval).then_some(PackedBlock { interval, page_interval, keys, counts })
    }

    pub(super) fn get_content(&self, id: PageId) -> Option<&Bytes> {
        let entry = self.contigs.get(id.contig_number as usize)?.pages.get(id.page_index as usize)?;
        entry[id.section as usize].as_ref().map(|page| &page.content)
    }

    fn iter_pages(&self) -> impl DoubleEndedIterator<Item = (PageId, &Page)> {
        self.contigs.iter().enumerate().flat_map(|(contig_number, contig)| {
            contig.pages.iter().enumerate().flat_map(move |(page_index, [keys, counts])| {
                let (contig_number, page_index) = (contig_number as u32, page_index as u32);
                let pages = [(ResidentSection::Keys, keys), (ResidentSection::Counts, counts)].into_iter();
                pages.filter_map(move |(section, page)| {
                    Some((PageId { section, contig_number, page_index }, page.as_ref()?))
                })
            })
        })
    }

    /// Sets the page `id`, and returns the previous one. `totals` are the sizes of all datasets, by priority.
    fn replace_page(&mut self, id: PageId, page: Option<Page>, totals: &mut [u64; PRIORITY_COUNT]) -> Option<Page> {
        let contig = self.contigs.get_mut(id.contig_number as usize)?;
        let slot = &mut contig.pages[id.page_index as usize][id.section as usize];
        let previous_page = std::mem::replace(slot, page);
        for (page, sign) in [(&previous_page, -1), (&*slot, 1)] {
            let Some(Page { content, priority }) = page else { continue };
            let add_size = |total: &mut u64, size: u64| *total = total.wrapping_add_signed(sign * size as i64);
            add_size(&mut totals[*priority as usize], measure_page(content));
            add_size(&mut self.priority_sizes[*priority as usize], measure_page(content));
            add_size(&mut self.section_sizes[id.section as usize], measure_page(content));
            add_size(&mut self.loaded_size, if priority.is_first_copy() { content.len() as u64 } else { 0 });
        }
        previous_page
    }

    fn record_refusal(&mut self, priority: Priority, size: u64) {
        if priority != Priority::Unassigned {
            self.refusal = self.refusal.into_iter().chain([(priority, size)]).min();
        }
    }
}

/// A Counts page in its resident form. The thread that evaluates it unpacks it.
#[derive(Clone)]
pub(crate) struct PackedBlock {
    interval: Interval,
    page_interval: Interval,
    keys: Bytes,
    counts: Bytes,
}

impl PackedBlock {
    /// Returns the content of the Counts page. If the summary is malformed it is empty, which is malformed too.
    pub fn unpack(&self, stratum_count: usize) -> Bytes {
        let page = KeyPage { interval: self.page_interval, keys: &self.keys, counts: Some(&self.counts) };
        fedvar_evaluate::unpack_block(page, self.interval, stratum_count).map(|block| block.content).unwrap_or_default()
    }
}

/// The resident data of one dataset.
#[derive(Default)]
pub(crate) struct ResidentData {
    pages: RwLock<DatasetPages>,
    /// Wakes the dataset's maintenance after a purge or an expiry.
    pub(super) removal: Notify,
}

impl ResidentData {
    /// The caller confirms the summary's version. A purge waits for the guard.
    #[inline]
    pub fn read_pages(&self) -> RwLockReadGuard<'_, DatasetPages> {
        self.pages.read()
    }

    /// Returns whether the first copies have been loaded, as far as the memory and the site allowed.
    pub(super) fn has_ended_load(&self) -> bool {
        self.pages.read().has_ended_load
    }

    pub(super) fn set_load_ended(&self, has_ended: bool) {
        self.pages.write().has_ended_load = has_ended;
    }

    pub fn add_to_report(&self, report: &mut ResidentReport) {
        let pages = self.pages.read();
        report.byte_count += pages.section_sizes.iter().sum::<u64>();
        report.assigned_size += pages.assigned_size;
        report.loaded_size += pages.loaded_size;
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
    fn evict_pages(&mut self, size: u64) {
        let last_index = self.sizes.iter().rposition(|&size| size > 0).expect("there is a page to evict");
        let data = self.datasets.values().find(|data| data.pages.read().priority_sizes[last_index] > 0);
        let mut pages = data.expect("the sizes are those of the datasets").pages.write();
        let (mut evicted_size, mut evictions) = (0, Vec::new());
        for (id, page) in pages.iter_pages().rev().filter(|(_, page)| page.priority as usize == last_index) {
            evictions.push((id, page.priority, measure_page(&page.content)));
            evicted_size += measure_page(&page.content);
            if evicted_size >= size {
                break;
            }
        }
        for (id, priority, size) in evictions {
            pages.replace_page(id, None, &mut self.sizes);
            pages.record_refusal(priority, size);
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
        self.state.lock().datasets.values().map(|data| data.pages.read().section_sizes[section as usize]).sum()
    }

    /// Returns the bytes that pages of `priority` can still take.
    fn measure_room(&self, state: &StoreState, priority: Priority) -> u64 {
        self.capacity.saturating_sub(state.sizes[..=priority as usize].iter().sum())
    }

    /// Returns whether a page of `stored_size` would be kept. If not, the dataset's next load waits for that room.
    pub(super) fn admit_page(&self, dataset: &LoadedDataset, priority: Priority, stored_size: u64) -> bool {
        let size = PAGE_OVERHEAD_SIZE + stored_size;
        let has_room = self.measure_room(&self.state.lock(), priority) >= size;
        if !has_room {
            dataset.resident.pages.write().record_refusal(priority, size);
        }
        has_room
    }

    /// Returns whether data of `dataset` has expired, or was refused or evicted and now has room.
    pub(super) fn needs_load(&self, dataset: &LoadedDataset) -> bool {
        let (state, pages) = (self.state.lock(), dataset.resident.pages.read());
        !pages.is_assigned || pages.refusal.is_some_and(|(priority, size)| self.measure_room(&state, priority) >= size)
    }

    /// Inserts the first of `new_pages`, as far as they fit.
    pub(super) fn insert_pages(
        &self,
        dataset: &LoadedDataset,
        priority: Priority,
        mut new_pages: Vec<(PageId, Bytes)>,
    ) {
        let state = &mut *self.state.lock();
        // A purge can have run since the load started.
        if dataset.is_unloaded() {
            return;
        }
        let (room, mut size) = (self.measure_room(state, priority), 0);
        for (index, (_, content)) in new_pages.iter().enumerate() {
            if size + measure_page(content) > room {
                dataset.resident.pages.write().record_refusal(priority, measure_page(content));
                new_pages.truncate(index);
                break;
            }
            size += measure_page(content);
        }
        while let Some(excess_size @ 1..) = (state.sizes.iter().sum::<u64>() + size).checked_sub(self.capacity) {
            state.evict_pages(excess_size);
        }
        state.datasets.entry(dataset.load_id).or_insert_with(|| dataset.resident.clone());
        let pages = &mut *dataset.resident.pages.write();
        for (id, content) in new_pages {
            pages.replace_page(id, Some(Page { content, priority }), &mut state.sizes);
        }
        self.size.store(state.sizes.iter().sum(), Relaxed);
    }

    /// Prepares `data` for its pages, unless it is. `list_starts` returns their first positions, by contig number.
    pub(super) fn create_directory(&self, data: &ResidentData, list_starts: impl FnOnce() -> Vec<Box<[u64]>>) {
        if data.pages.read().contigs.is_empty() {
            let create_contig =
                |starts: Box<[u64]>| ContigPages { pages: starts.iter().map(|_| [None, None]).collect(), starts };
            let contigs = list_starts().into_iter().map(create_contig).collect();
            let pages = &mut *data.pages.write();
            if pages.contigs.is_empty() {
                pages.contigs = contigs;
            }
        }
    }

    /// Gives each page of `data` the priority that `get_priority` returns, and removes it for `None`.
    /// `assigned_size` is the stored size of all first copies.
    pub(super) fn assign_pages(
        &self,
        data: &ResidentData,
        assigned_size: u64,
        get_priority: impl Fn(PageId) -> Option<Priority>,
    ) {
        let (state, pages) = (&mut *self.state.lock(), &mut *data.pages.write());
        let changes = pages.iter_pages().filter(|(id, page)| get_priority(*id) != Some(page.priority));
        for id in Vec::from_iter(changes.map(|(id, _)| id)) {
            if let Some((page, priority)) = pages.replace_page(id, None, &mut state.sizes).zip(get_priority(id)) {
                pages.replace_page(id, Some(Page { priority, ..page }), &mut state.sizes);
            }
        }
        (pages.assigned_size, pages.refusal, pages.is_assigned) = (assigned_size, None, true);
        self.size.store(state.sizes.iter().sum(), Relaxed);
    }

    /// Removes all data of `dataset`, which has expired or is unloaded.
    pub fn remove_dataset(&self, dataset: &LoadedDataset) {
        let mut state = self.state.lock();
        if state.datasets.remove(&dataset.load_id).is_some() {
            let mut pages = dataset.resident.pages.write();
            state.sizes.iter_mut().zip(pages.priority_sizes).for_each(|(total, size)| *total -= size);
            let empty_pages =
                DatasetPages { assigned_size: pages.assigned_size, has_ended_load: true, ..DatasetPages::default() };
            let _removed_pages = std::mem::replace(&mut *pages, empty_pages);
            self.size.store(state.sizes.iter().sum(), Relaxed);
            drop((pages, state));
        } else if !dataset.is_unloaded() {
            return;
        }
        dataset.resident.removal.notify_one();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE_SIZE: u64 = 10_000;

    fn create_dataset(store: &ResidentStore) -> LoadedDataset {
        let dataset = LoadedDataset::new(Arc::default(), Default::default(), None, 32);
        store.create_directory(&dataset.resident, || vec![(0..10).collect()]);
        dataset
    }

    fn insert_page(store: &ResidentStore, dataset: &LoadedDataset, page_index: u32, priority: Priority) {
        let id = PageId { section: ResidentSection::Keys, contig_number: 0, page_index };
        store.insert_pages(dataset, priority, vec![(id, vec![0; PAGE_SIZE as usize].into())]);
    }

    fn count_pages(dataset: &LoadedDataset) -> usize {
        (0..10).filter(|&position| dataset.resident.read_pages().find_page(0, position).is_some()).count()
    }

    #[test]
    fn first_copy_evicts_only_second_copies() {
        let store = ResidentStore::new(7 * PAGE_SIZE / 2);
        let datasets = [(); 2].map(|()| create_dataset(&store));
        store.assign_pages(&datasets[0].resident, 0, |_| None);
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
    fn unloaded_dataset_gets_no_page() {
        let store = ResidentStore::new(10 * PAGE_SIZE);
        let dataset = create_dataset(&store);
        dataset.mark_unloaded();
        insert_page(&store, &dataset, 0, Priority::FirstKeys);
        assert_eq!((count_pages(&dataset), store.get_size()), (0, 0));
    }
}
