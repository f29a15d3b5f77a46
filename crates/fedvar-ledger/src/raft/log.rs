//! The Raft log and vote, with group commit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, Range, RangeBounds};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogIdOptionExt, LogState, RaftLogReader};
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::{Entry, LogId, StoredMembership, Types, Vote, get_commands};
use crate::command::{Clock, Command};
use crate::disk::{
    ALL_KEYS, Batch, Disk, Store, Table, create_corruption_error, create_metadata_write, decode_value, encode_value,
    read_value,
};
use crate::log_position::is_visible_change;
use crate::migration::log_rewrite::{FORMAT_1_RESULTS_KEY, copy_log, has_format_1_result, replace_log_by_copy};
use crate::repair::position::Position;

pub const VOTE_KEY: &[u8] = b"vote";
pub const PURGED_KEY: &[u8] = b"purged";
/// The size of the flushed entries that stay in memory for replication and apply.
const CACHE_SIZE: usize = 8 << 20;
const MAX_APPEND_SIZE: usize = 2 << 20;
/// Purged entries are removed a few at a time, so that a purge does not delay a commit.
const REMOVALS_PER_WRITE: u64 = 64;

fn encode_key(index: u64) -> Bytes {
    Bytes::copy_from_slice(&index.to_be_bytes())
}

/// What the log holds, unflushed entries included.
#[derive(Default)]
pub struct LogIndex {
    vote: Option<Vote>,
    purged_log_id: Option<LogId>,
    /// The ID and encoded size of every entry after `purged_log_id`.
    entries: VecDeque<(LogId, u32)>,
    byte_count: u64,
    memberships: Vec<StoredMembership>,
    /// The indexes of the entries for which [`is_visible_change`] holds.
    change_indexes: BTreeSet<u64>,
    /// The last entries and their sizes, by index.
    cache: BTreeMap<u64, (Entry, usize)>,
    cache_size: usize,
    first_unflushed_index: u64,
    /// Purged entries that are still in the store.
    pending_removals: Range<u64>,
    /// Set while a write is in progress.
    write_start_time: Option<Instant>,
    /// Set while the store's files can hold results of format 1. No entry from this index on has one.
    format_1_end_index: Option<u64>,
    /// The metadata that the next write includes, by key.
    deferred_metadata: BTreeMap<&'static [u8], Bytes>,
}

impl LogIndex {
    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.entries.back().map(|(log_id, _)| *log_id).or(self.purged_log_id)
    }

    fn get_index_range(&self) -> Range<u64> {
        let end = self.get_last_log_id().next_index();
        end - self.entries.len() as u64..end
    }

    /// Returns the ID of each entry in `range`, with the entry if it is cached, until they hold `max_byte_count` bytes.
    fn select_entries(&self, range: &Range<u64>, max_byte_count: usize) -> Vec<(LogId, Option<Entry>)> {
        let (stored_range, mut selection, mut byte_count) = (self.get_index_range(), Vec::new(), 0);
        for entry_index in range.start.max(stored_range.start)..range.end.min(stored_range.end) {
            let (log_id, size) = self.entries[(entry_index - stored_range.start) as usize];
            selection.push((log_id, self.cache.get(&entry_index).map(|(entry, _)| entry.clone())));
            byte_count += size as usize;
            if byte_count >= max_byte_count {
                break;
            }
        }
        selection
    }

    fn contains_entry(&self, log_id: LogId) -> bool {
        self.entries.binary_search_by_key(&log_id, |(entry_id, _)| *entry_id).is_ok()
    }

    fn push_entry(&mut self, entry: Entry, size: usize) {
        if let EntryPayload::Membership(membership) = &entry.payload {
            self.memberships.push(StoredMembership::new(Some(entry.log_id), membership.clone()));
        }
        self.change_indexes.extend(is_visible_change(&entry).then_some(entry.log_id.index));
        if has_format_1_result(&entry) {
            self.format_1_end_index = self.format_1_end_index.max(Some(entry.log_id.index + 1));
        }
        self.entries.push_back((entry.log_id, size as u32));
        self.byte_count += size as u64;
        self.cache_size += size;
        self.cache.insert(entry.log_id.index, (entry, size));
        while self.cache_size > CACHE_SIZE
            && let Some(oldest) = self.cache.first_entry().filter(|oldest| *oldest.key() < self.first_unflushed_index)
        {
            self.cache_size -= oldest.remove().1;
        }
    }

    fn forget_entry(&mut self, (log_id, size): (LogId, u32)) {
        self.byte_count -= u64::from(size);
        self.cache_size -= self.cache.remove(&log_id.index).map_or(0, |(_, size)| size);
        self.change_indexes.remove(&log_id.index);
        self.memberships.retain(|membership| *membership.log_id() != Some(log_id));
    }
}

enum Completion {
    Append {
        callback: IOFlushed<Types>,
        end_index: u64,
    },
    Signal(oneshot::Sender<io::Result<()>>),
    /// As `Signal`, after a new store without the purged entries has replaced the store.
    Rewrite(oneshot::Sender<io::Result<()>>),
}

/// It is empty after a failed replacement.
type StoreSlot = Arc<RwLock<Option<Arc<dyn Store>>>>;

fn use_store<T>(slot: &StoreSlot, action: impl FnOnce(&dyn Store) -> io::Result<T>) -> io::Result<T> {
    action(slot.read().as_deref().ok_or_else(|| io::Error::other("the log store is closed"))?)
}

#[derive(Clone)]
pub struct Log {
    store: StoreSlot,
    index: Arc<Mutex<LogIndex>>,
    writes: mpsc::UnboundedSender<(Batch, Completion)>,
}

impl Log {
    /// `index` is the result of [`verify_log`] for `store`.
    pub fn start(disk: Arc<dyn Disk>, store: Arc<dyn Store>, index: LogIndex) -> Self {
        let (index, (writes, queue)) = (Arc::new(Mutex::new(index)), mpsc::unbounded_channel());
        let store = Arc::new(RwLock::new(Some(store)));
        tokio::spawn(run_writer(disk, store.clone(), index.clone(), queue));
        Self { store, index, writes }
    }

    pub fn get_vote(&self) -> Option<Vote> {
        self.index.lock().vote
    }

    pub fn get_last_log_id(&self) -> Option<LogId> {
        self.index.lock().get_last_log_id()
    }

    pub fn get_purged_log_id(&self) -> Option<LogId> {
        self.index.lock().purged_log_id
    }

    pub fn get_last_membership(&self) -> Option<StoredMembership> {
        self.index.lock().memberships.last().cloned()
    }

    /// Returns the index after the last entry that may be a visible change. That includes the purged entries, and those of
    /// a snapshot before `applied_end_index` that the log does not reflect yet.
    pub fn find_change_end_index(&self, applied_end_index: u64) -> u64 {
        let index = self.index.lock();
        let change_end_index = index.change_indexes.last().map_or(index.purged_log_id.next_index(), |last| last + 1);
        if applied_end_index > index.get_last_log_id().next_index() { applied_end_index } else { change_end_index }
    }

    /// Returns the last update of the ledger clock among the cached entries.
    pub fn find_last_clock(&self) -> Option<Clock> {
        let index = self.index.lock();
        index.cache.values().flat_map(|(entry, _)| get_commands(entry)).rev().find_map(|command| match command {
            Command::AdvanceClock(clock) => Some(*clock),
            _ => None,
        })
    }

    /// Returns for how long the current write has been in progress.
    pub fn get_write_age(&self) -> Option<Duration> {
        self.index.lock().write_start_time.map(|time| time.elapsed())
    }

    pub fn get_byte_count(&self) -> u64 {
        self.index.lock().byte_count
    }

    /// Returns the size of the files with entries, in which purged ones stay until the store compacts them.
    pub fn get_file_size(&self) -> u64 {
        self.store.try_read().and_then(|store| Some(store.as_ref()?.get_table_size(Table::Log))).unwrap_or(0)
    }

    /// Returns the last index that can be purged while `retained_byte_count` bytes remain.
    pub fn find_purge_index(&self, retained_byte_count: u64) -> Option<u64> {
        let index = self.index.lock();
        let mut byte_count = index.byte_count;
        let is_purgeable = |(_, size): &&(LogId, u32)| {
            byte_count -= u64::from(*size);
            byte_count >= retained_byte_count
        };
        index.entries.iter().take_while(is_purgeable).last().map(|(log_id, _)| log_id.index)
    }

    /// Makes `batch` durable, after every earlier write.
    pub async fn write_batch(&self, batch: Batch) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.queue_write(batch, Completion::Signal(sender))?;
        receiver.await.map_err(io::Error::other)?
    }

    /// Makes `value` durable with the next write, and causes none.
    pub fn defer_metadata_write(&self, key: &'static [u8], value: &impl Serialize) {
        self.index.lock().deferred_metadata.insert(key, encode_value(value));
    }

    /// Returns whether the entries up to `log_id`, which this node has applied, are durable.
    pub fn is_flushed(&self, log_id: LogId) -> bool {
        log_id.index < self.index.lock().first_unflushed_index
    }

    pub fn read_metadata<T: DeserializeOwned>(&self, key: &[u8]) -> io::Result<Option<T>> {
        use_store(&self.store, |store| read_value(store, Table::Metadata, key))
    }

    /// Restores the purged entries after `base_log_id` from their `rows`, while Raft is not running.
    pub async fn prepend_entries(
        &self,
        disk: &dyn Disk,
        base_log_id: Option<LogId>,
        mut rows: Batch,
    ) -> io::Result<()> {
        let mut last_log_id = base_log_id;
        for (_, key, value) in &rows {
            let log_id = decode_value::<Entry>(value.as_deref().unwrap_or_default())?.log_id;
            if log_id.index != last_log_id.next_index() || *key != encode_key(log_id.index) {
                return Err(io::Error::other(format!("log entry {log_id} cannot follow {last_log_id:?}")));
            }
            last_log_id = Some(log_id);
        }
        if last_log_id != self.get_purged_log_id() {
            return Err(io::Error::other(format!("the entries end at {last_log_id:?}, before this log starts")));
        }
        self.index.lock().pending_removals = 0..0;
        rows.push((Table::Metadata, PURGED_KEY.into(), base_log_id.as_ref().map(encode_value)));
        self.write_batch(rows).await?;
        let slot = self.store.clone();
        *self.index.lock() = disk.run_blocking(move || use_store(&slot, load_index)).await?;
        Ok(())
    }

    /// Returns the rows of some entries from the start of `range`, for [`Self::prepend_entries`].
    pub fn read_rows(&self, range: Range<u64>) -> io::Result<Batch> {
        let entries = self.read_entries(range, MAX_APPEND_SIZE)?;
        Ok(entries
            .iter()
            .map(|entry| (Table::Log, encode_key(entry.log_id.index), Some(encode_value(entry))))
            .collect())
    }

    pub fn contains_entry(&self, log_id: LogId) -> bool {
        self.index.lock().contains_entry(log_id)
    }

    /// Returns the index before which the log must be purged and rewritten, so that no file has a result of format 1.
    pub fn get_format_1_end_index(&self) -> Option<u64> {
        self.index.lock().format_1_end_index
    }

    /// Removes the purged entries from the disk. A removed key stays in the store's files for an unbounded time.
    pub async fn rewrite_store(&self) -> io::Result<()> {
        let (sender, receiver) = oneshot::channel();
        self.queue_write(Batch::new(), Completion::Rewrite(sender))?;
        receiver.await.map_err(io::Error::other)?
    }

    /// Writes the first entry of a new cluster atomically with `batch`.
    pub async fn write_first_entry(&self, entry: Entry, batch: Batch) -> io::Result<()> {
        self.write_entries(vec![entry], batch).await
    }

    /// Appends `entries` atomically with `batch`, while Raft is not running.
    pub async fn write_entries(&self, entries: Vec<Entry>, mut batch: Batch) -> io::Result<()> {
        let mut sizes = Vec::new();
        for entry in &entries {
            let value = encode_value(entry);
            sizes.push(value.len());
            batch.push((Table::Log, encode_key(entry.log_id.index), Some(value)));
        }
        self.write_batch(batch).await?;
        let mut index = self.index.lock();
        entries.into_iter().zip(sizes).for_each(|(entry, size)| index.push_entry(entry, size));
        Ok(())
    }

    fn queue_write(&self, batch: Batch, completion: Completion) -> io::Result<()> {
        self.writes.send((batch, completion)).map_err(|_| io::Error::other("the log writer has stopped"))
    }

    /// Returns the entries that the log held at one instant. A missing entry is an error.
    fn read_entries(&self, range: Range<u64>, max_byte_count: usize) -> io::Result<Vec<Entry>> {
        let selection = self.index.lock().select_entries(&range, max_byte_count);
        let mut entries = Vec::with_capacity(selection.len());
        for (log_id, cached) in selection {
            let entry = match cached {
                Some(entry) => Some(entry),
                None => {
                    use_store(&self.store, |store| read_value::<Entry>(store, Table::Log, &log_id.index.to_be_bytes()))?
                }
            };
            if let Some(entry) = entry.filter(|entry| entry.log_id == log_id) {
                entries.push(entry);
            } else if self.index.lock().contains_entry(log_id) {
                return Err(create_corruption_error(format!("log entry {log_id} is missing")));
            } else {
                // A concurrent truncation or purge removed the entry.
                return self.read_entries(range, max_byte_count);
            }
        }
        Ok(entries)
    }
}

/// Reads the whole log, and checks that it can belong to a state at `applied_log_id`.
pub fn verify_log(store: &dyn Store, applied_log_id: Option<LogId>) -> io::Result<LogIndex> {
    let index = load_index(store)?;
    match index.get_last_log_id().zip(applied_log_id) {
        Some((last, applied)) if last < applied && last.index >= applied.index => {
            Err(create_corruption_error(format!("the log ends at {last}, but the state is at {applied}")))
        }
        _ => Ok(index),
    }
}

/// Returns the content of an equivalent log store that is purged up to `applied_log_id`.
pub fn copy_log_after(store: &dyn Store, applied_log_id: Option<LogId>) -> io::Result<Batch> {
    let mut batch = Batch::from_iter(applied_log_id.map(|log_id| create_metadata_write(PURGED_KEY, &log_id)));
    for stored in store.scan(Table::Metadata, ALL_KEYS) {
        let (key, value) = stored?;
        batch.extend((key != PURGED_KEY).then_some((Table::Metadata, key, Some(value))));
    }
    let mut previous_id = applied_log_id;
    for stored in store.scan(Table::Log, (Bound::Included(encode_key(previous_id.next_index())), Bound::Unbounded)) {
        let (key, value) = stored?;
        let log_id = decode_value::<Entry>(&value)?.log_id;
        if log_id.index != previous_id.next_index() || Some(log_id) < previous_id {
            return Err(create_corruption_error(format!("log entry {log_id} cannot follow {previous_id:?}")));
        }
        previous_id = Some(log_id);
        batch.push((Table::Log, key, Some(value)));
    }
    Ok(batch)
}

fn load_index(store: &dyn Store) -> io::Result<LogIndex> {
    // After a crash of the process, the last entries may be in the page cache only.
    store.sync()?;
    let purged_log_id = read_value(store, Table::Metadata, PURGED_KEY)?;
    let has_format_1_results = read_value(store, Table::Metadata, FORMAT_1_RESULTS_KEY)?;
    let mut index = LogIndex {
        vote: read_value(store, Table::Metadata, VOTE_KEY)?,
        purged_log_id,
        first_unflushed_index: u64::MAX,
        format_1_end_index: has_format_1_results.unwrap_or(purged_log_id.is_some()).then_some(0),
        ..Default::default()
    };
    let first_index = index.purged_log_id.next_index();
    index.pending_removals = first_index..first_index;
    for stored in store.scan(Table::Log, ALL_KEYS) {
        let value = stored?.1;
        let entry: Entry = decode_value(&value)?;
        let (actual_index, expected_index) = (entry.log_id.index, index.get_last_log_id().next_index());
        if actual_index < first_index {
            index.pending_removals.start = index.pending_removals.start.min(actual_index);
        } else if actual_index == expected_index {
            index.push_entry(entry, value.len());
        } else {
            return Err(create_corruption_error(format!("expected log index {expected_index}, found {actual_index}")));
        }
    }
    index.first_unflushed_index = index.get_index_range().end;
    Ok(index)
}

/// Makes `batch` durable, and records that the log ends at `last_log_id`. Returns the next value of `cached`.
fn write_with_position(
    disk: &dyn Disk,
    store: &dyn Store,
    batch: Batch,
    cached: Option<Position>,
    last_log_id: Option<LogId>,
) -> io::Result<Position> {
    let cached = cached.filter(|_| batch.iter().all(|(table, ..)| *table != Table::Metadata));
    store.write(batch)?;
    let position = cached.map_or_else(|| Position::load(store), Ok)?;
    disk.sync_with_position(store, position.encode(disk, last_log_id))?;
    Ok(position)
}

/// The caller is the store's only writer. The store stays usable if its copy cannot be written.
async fn rewrite_store(disk: &Arc<dyn Disk>, slot: &StoreSlot, index: &Mutex<LogIndex>) -> io::Result<()> {
    let (job_disk, slot, first_index) = (disk.clone(), slot.clone(), index.lock().purged_log_id.next_index());
    let rewrite = move || {
        use_store(&slot, |store| copy_log(&*job_disk, store, encode_key(first_index)))?;
        let mut store = slot.write();
        *store = None;
        *store = Some(replace_log_by_copy(&*job_disk)?);
        Ok(())
    };
    disk.run_blocking(rewrite).await?;
    index.lock().format_1_end_index.take_if(|end_index| *end_index <= first_index);
    Ok(())
}

/// Writes everything that is queued with one sync. Stops at the first error.
async fn run_writer(
    disk: Arc<dyn Disk>,
    store: StoreSlot,
    index: Arc<Mutex<LogIndex>>,
    mut queue: mpsc::UnboundedReceiver<(Batch, Completion)>,
) {
    let (mut writes, mut position) = (Vec::new(), None);
    while queue.recv_many(&mut writes, usize::MAX).await > 0 {
        let (batches, completions): (Vec<_>, Vec<_>) = writes.drain(..).unzip();
        let mut merged = BTreeMap::new();
        let removal_count = REMOVALS_PER_WRITE as usize + 2 * batches.iter().map(Vec::len).sum::<usize>();
        let removals = index.lock().pending_removals.by_ref().take(removal_count).collect::<Vec<_>>();
        merged.extend(removals.into_iter().map(|entry_index| ((Table::Log, encode_key(entry_index)), None)));
        let deferred_metadata = std::mem::take(&mut index.lock().deferred_metadata);
        merged.extend(deferred_metadata.into_iter().map(|(key, value)| ((Table::Metadata, key.into()), Some(value))));
        merged.extend(batches.into_iter().flatten().map(|(table, key, value)| ((table, key), value)));
        let batch = merged.into_iter().map(|((table, key), value)| (table, key, value)).collect();
        index.lock().write_start_time = Some(Instant::now());
        let write = {
            let (disk, store, last_log_id) = (disk.clone(), store.clone(), index.lock().get_last_log_id());
            move || use_store(&store, |store| write_with_position(&*disk, store, batch, position, last_log_id))
        };
        let result = disk.run_blocking(write).await.map(|current| position = Some(current));
        index.lock().write_start_time = None;
        let copy_result = || result.as_ref().copied().map_err(|error| io::Error::new(error.kind(), error.to_string()));
        for completion in completions {
            match completion {
                Completion::Append { callback, end_index } => {
                    if result.is_ok() {
                        index.lock().first_unflushed_index = end_index;
                    }
                    callback.io_completed(copy_result());
                }
                Completion::Rewrite(sender) if result.is_ok() => {
                    drop(sender.send(rewrite_store(&disk, &store, &index).await))
                }
                Completion::Signal(sender) | Completion::Rewrite(sender) => drop(sender.send(copy_result())),
            }
        }
        if result.is_err() {
            return;
        }
    }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R: RangeBounds<u64> + Clone + Debug + Send>(
        &mut self,
        range: R,
    ) -> io::Result<Vec<Entry>> {
        let start = match range.start_bound() {
            Bound::Included(start) => *start,
            Bound::Excluded(start) => start + 1,
            Bound::Unbounded => 0,
        };
        let end = match range.end_bound() {
            Bound::Included(end) => end.saturating_add(1),
            Bound::Excluded(end) => *end,
            Bound::Unbounded => u64::MAX,
        };
        self.read_entries(start..end, usize::MAX)
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        self.read_entries(start..end, MAX_APPEND_SIZE)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.get_vote())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let index = self.index.lock();
        Ok(LogState { last_purged_log_id: index.purged_log_id, last_log_id: index.get_last_log_id() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.index.lock().vote = Some(*vote);
        self.write_batch(vec![create_metadata_write(VOTE_KEY, vote)]).await
    }

    async fn append<I>(&mut self, entries: I, callback: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let mut batch = Batch::new();
        for entry in entries {
            let value = encode_value(&entry);
            batch.push((Table::Log, encode_key(entry.log_id.index), Some(value.clone())));
            self.index.lock().push_entry(entry, value.len());
        }
        let end_index = self.get_last_log_id().next_index();
        self.queue_write(batch, Completion::Append { callback, end_index })
    }

    async fn truncate_after(&mut self, last_log_id: Option<LogId>) -> io::Result<()> {
        let (end_index, mut batch) = (last_log_id.next_index(), Batch::new());
        {
            let mut index = self.index.lock();
            while let Some(entry) = index.entries.pop_back_if(|(log_id, _)| log_id.index >= end_index) {
                batch.push((Table::Log, encode_key(entry.0.index), None));
                index.forget_entry(entry);
            }
        }
        self.write_batch(batch).await?;
        self.index.lock().first_unflushed_index = end_index;
        Ok(())
    }

    async fn purge(&mut self, log_id: LogId) -> io::Result<()> {
        // The entries can be removed only after the marker is durable.
        let results_write = create_metadata_write(FORMAT_1_RESULTS_KEY, &self.get_format_1_end_index().is_some());
        self.write_batch(vec![create_metadata_write(PURGED_KEY, &log_id), results_write]).await?;
        let mut index = self.index.lock();
        let purged_range = index.get_index_range().start..index.get_index_range().end.min(log_id.index + 1);
        if index.pending_removals.is_empty() {
            index.pending_removals.start = purged_range.start;
        }
        index.pending_removals.end = purged_range.end;
        while let Some(entry) = index.entries.pop_front_if(|(entry_id, _)| entry_id.index <= log_id.index) {
            index.forget_entry(entry);
        }
        index.purged_log_id = Some(log_id);
        Ok(())
    }
}

#[tokio::test]
async fn read_fails_at_a_missing_entry() {
    let disk = Arc::new(crate::disk::MemoryDisk::default());
    let store = disk.open_store("log", &[]).unwrap();
    let mut log = Log::start(disk, store.clone(), LogIndex::default());
    for index in 0..3 {
        let log_id = LogId::new(Vote::new(1, 1).leader_id, index);
        log.write_first_entry(Entry { log_id, payload: EntryPayload::Blank }, Batch::new()).await.unwrap();
    }
    log.index.lock().cache.clear();
    assert_eq!(log.try_get_log_entries(..).await.unwrap().len(), 3);
    store.write(vec![(Table::Log, encode_key(1), None)]).unwrap();
    assert!(log.try_get_log_entries(..).await.is_err());
}
