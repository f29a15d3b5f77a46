//! The storage interface: ordered key-value stores with atomic batches.

mod batch_markers;
mod fjall_disk;
mod journal_reader;
mod lost_sectors;
mod memory_disk;
mod position_file;
mod progress_file;
mod sector_file;

use std::io;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use fedvar_protocol::codec;
use futures::future::BoxFuture;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use fjall_disk::FjallDisk;
pub use lost_sectors::{MAX_UNREADABLE_FILE_COUNT, MIN_FAILURE_COUNT, UNREADABLE_SECTOR_TIMEOUT};
pub use memory_disk::MemoryDisk;

/// A key space. The variant's name and its index are on disk, so add new ones at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Table {
    Metadata,
    Log,
    Catalog,
    BlobParts,
    CatalogRequests,
    Requests,
    Queries,
    RunningQueries,
    IdempotencyKeys,
    ChunkKeys,
    ChunkData,
    Segments,
    Batches,
    StartedQueries,
    Tombstones,
    Records,
}

/// Values to insert, or `None` to remove the key. A key appears at most once.
pub type Batch = Vec<(Table, Bytes, Option<Bytes>)>;
/// Consecutive writes to a store, or rows that a table held at one instant. `None` is a removal.
pub type WriteSequence = Vec<(Bytes, Option<Bytes>)>;
pub type SalvageJob<'a> = Box<dyn FnOnce() -> Vec<WriteSequence> + 'a>;
pub type KeyRange = (Bound<Bytes>, Bound<Bytes>);
pub type Entries<'a> = Box<dyn DoubleEndedIterator<Item = io::Result<(Bytes, Bytes)>> + 'a>;

pub const ALL_KEYS: KeyRange = (Bound::Unbounded, Bound::Unbounded);

/// Corrupt data is an error of kind [`io::ErrorKind::InvalidData`].
pub trait Lookup: Send + Sync {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Bytes>>;
}

pub trait View: Lookup {
    fn scan(&self, table: Table, range: KeyRange) -> Entries<'_>;
}

pub trait Store: View {
    /// Returns a view that later writes do not change.
    fn create_snapshot(&self) -> Box<dyn View>;
    /// Applies `batch` atomically. A crash keeps a prefix of the batches.
    fn write(&self, batch: Batch) -> io::Result<()>;
    /// Makes every earlier batch durable.
    fn sync(&self) -> io::Result<()>;
    /// Returns false if a power loss can have removed unsynced batches before the store was opened.
    fn has_all_writes(&self) -> bool;
    /// Returns the size of the files of `table`, which can still hold removed values.
    fn get_table_size(&self, _table: Table) -> u64 {
        0
    }
    /// Removes the store from the disk when its last user drops it.
    fn remove_on_drop(&self);
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredPosition {
    pub bytes: Bytes,
    /// False if a power loss can have removed a later position.
    pub is_latest: bool,
}

/// The stores of one coordinator.
pub trait Disk: Send + Sync + 'static {
    fn open_store(&self, name: &str, tables: &[Table]) -> io::Result<Arc<dyn Store>>;
    /// Returns a job that reads the intact writes to `table` of a damaged store, and possibly those to other tables.
    ///
    /// Call this before the store is opened, which can truncate its files, and run the job while it is closed.
    fn prepare_salvage(&self, name: &str, table: Table) -> SalvageJob<'_>;
    /// Makes the next opening of each store check whether one of its sectors is lost.
    fn report_failed_start(&self) {}
    fn is_store_readable(&self, _name: &str) -> bool {
        true
    }
    /// Returns whether store `name` has counted as damaged because of a lost sector.
    fn has_lost_sector_marker(&self, _name: &str) -> bool {
        false
    }
    fn remove_lost_sector_marker(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }
    fn list_stores(&self) -> io::Result<Vec<String>>;
    /// Fails while the store is open.
    fn rename_store(&self, name: &str, new_name: &str) -> io::Result<()>;
    fn remove_store(&self, name: &str) -> io::Result<()>;
    /// Syncs `log`, and durably replaces its encoded position, which is kept apart from the stores. Either can be first.
    fn sync_with_position(&self, log: &dyn Store, position: Bytes) -> io::Result<()>;
    fn read_position(&self) -> Option<StoredPosition>;
    /// Replaces the encoded ID of the last applied entry, which is kept apart from the stores and is never synced.
    fn write_applied_position(&self, position: Bytes) -> io::Result<()>;
    fn read_applied_position(&self) -> Option<Bytes>;
    fn get_available_byte_count(&self) -> io::Result<u64>;
    /// Runs `job` where it may block.
    fn run_job(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()>;
}

impl dyn Disk {
    pub(crate) async fn run_blocking<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.run_job(Box::new(move || drop(sender.send(job())))).await;
        receiver.await.map_err(|_| io::Error::other("a storage job did not complete"))?
    }

    pub(crate) async fn write_durably(&self, store: &Arc<dyn Store>, batch: Batch) -> io::Result<()> {
        let store = store.clone();
        self.run_blocking(move || store.write(batch).and_then(|()| store.sync())).await
    }
}

pub(crate) fn create_corruption_error(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

pub(crate) fn encode_value(value: &impl Serialize) -> Bytes {
    codec::encode_named(value).into()
}

pub(crate) fn decode_value<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    codec::decode_named(bytes).map_err(create_corruption_error)
}

pub(crate) fn read_value<T: DeserializeOwned>(view: &dyn Lookup, table: Table, key: &[u8]) -> io::Result<Option<T>> {
    view.get(table, key)?.map(|bytes| decode_value(&bytes)).transpose()
}

pub(crate) fn create_metadata_write(key: &'static [u8], value: &impl Serialize) -> (Table, Bytes, Option<Bytes>) {
    (Table::Metadata, Bytes::from_static(key), Some(encode_value(value)))
}

/// Reads entries until they hold `max_byte_count` bytes or `range` ends.
pub(crate) fn read_page(
    view: &dyn View,
    table: Table,
    range: KeyRange,
    max_byte_count: usize,
) -> io::Result<Vec<(Bytes, Bytes)>> {
    let (mut page, mut byte_count) = (Vec::new(), 0);
    for entry in view.scan(table, range) {
        let (key, value) = entry?;
        byte_count += key.len() + value.len();
        page.push((key, value));
        if byte_count >= max_byte_count {
            break;
        }
    }
    Ok(page)
}

pub(crate) fn get_range_after(key: Option<Bytes>) -> KeyRange {
    (key.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded)
}
