//! Stores on a real disk: one fjall database in each subdirectory.

use std::collections::BTreeMap;
use std::os::unix::fs::FileExt;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::{fs, io};

use bytes::Bytes;
use fjall::config::PartitioningPolicy;
use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions, PersistMode, Readable};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::batch_markers::{BatchMarkers, exclude_markers};
use super::journal_reader::{parse_journal, read_journal};
use super::lost_sectors::{self, SuspectStores};
use super::position_file::PositionFile;
use super::progress_file::ProgressFile;
use super::sector_file::SectorFile;
use super::{
    Batch, Disk, Entries, KeyRange, Lookup, SalvageJob, Store, StoredPosition, Table, View, WriteSequence,
    create_corruption_error,
};

/// A restart replays the journal, so small memtables and journals keep it short.
const MEMTABLE_SIZE: u64 = 4 << 20;
const MAX_JOURNAL_SIZE: u64 = 64 << 20;

pub struct FjallDisk {
    directory: PathBuf,
    /// Opened at its first use, so that a full disk does not prevent the start.
    position_file: Mutex<Option<PositionFile>>,
    applied_position_file: Mutex<Option<SectorFile<256>>>,
    open_databases: Mutex<BTreeMap<String, Weak<OpenDatabase>>>,
    suspect_stores: SuspectStores,
}

impl FjallDisk {
    pub fn new(directory: &Path) -> io::Result<Self> {
        fs::create_dir_all(directory)?;
        let directory = directory.canonicalize()?;
        directory.ancestors().take(3).try_for_each(sync_directory)?;
        Ok(Self {
            directory,
            position_file: Mutex::default(),
            applied_position_file: Mutex::default(),
            open_databases: Mutex::default(),
            suspect_stores: SuspectStores::default(),
        })
    }

    fn use_position_file<T>(&self, action: impl FnOnce(&PositionFile) -> io::Result<T>) -> io::Result<T> {
        match &mut *self.position_file.lock() {
            Some(file) => action(file),
            file => action(file.insert(PositionFile::open(&self.directory)?)),
        }
    }

    fn use_applied_position_file<T>(&self, action: impl FnOnce(&SectorFile<256>) -> io::Result<T>) -> io::Result<T> {
        match &mut *self.applied_position_file.lock() {
            Some(file) => action(file),
            file => action(file.insert(SectorFile::open(&self.directory.join("applied-1"))?)),
        }
    }
}

pub(super) fn sync_directory(directory: &Path) -> io::Result<()> {
    fs::File::open(directory)?.sync_all()
}

/// fjall syncs this directory of the store at `path` only before it creates a table.
fn sync_table_names(path: &Path) -> io::Result<()> {
    sync_directory(&path.join("keyspaces"))
}

fn is_journal(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "jnl")
}

/// Writes the journals in `directory` over themselves, and syncs them. The caller holds their lock and is their only writer.
///
/// After a failed sync, Linux keeps the unwritten pages readable and marks them clean, so no later sync writes them.
fn rewrite_journals(directory: &Path) -> io::Result<()> {
    let mut buffer = vec![0; 1 << 20];
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if !is_journal(&path) {
            continue;
        }
        let file = match fs::File::options().read(true).write(true).open(path) {
            // fjall has flushed and removed the journal.
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            file => file?,
        };
        let mut offset = 0;
        while let size @ 1.. = file.read_at(&mut buffer, offset)? {
            // A new journal is a large sparse file.
            if buffer[..size].iter().any(|&byte| byte != 0) {
                file.write_all_at(&buffer[..size], offset)?;
            }
            offset += size as u64;
        }
        file.sync_data()?;
    }
    Ok(())
}

fn convert_error(error: fjall::Error) -> io::Error {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(fjall::LsmError::Io(error)) => match error.kind() {
            // Without its version file, fjall tries to create a database over the existing one.
            io::ErrorKind::AlreadyExists => create_corruption_error(error),
            // A file is missing or too short, or holds an impossible offset.
            io::ErrorKind::NotFound | io::ErrorKind::UnexpectedEof | io::ErrorKind::InvalidInput => {
                create_corruption_error(error)
            }
            _ => error,
        },
        fjall::Error::Locked => io::Error::new(io::ErrorKind::ResourceBusy, "the data directory is in use"),
        fjall::Error::Poisoned => io::Error::other("an earlier write to the store failed"),
        error => create_corruption_error(error),
    }
}

fn get_table_options(table: Table) -> KeyspaceCreateOptions {
    // A table's whole filter is too large for the block cache, and would be read again for every
    // lookup, so filters and indexes are split into blocks (journal/commit-cost.md).
    let options = KeyspaceCreateOptions::default()
        .max_memtable_size(MEMTABLE_SIZE)
        .filter_block_partitioning_policy(PartitioningPolicy::all(true))
        .index_block_partitioning_policy(PartitioningPolicy::all(true));
    match table {
        Table::ChunkData | Table::BlobParts => options.with_kv_separation(Some(KvSeparationOptions::default())),
        _ => options,
    }
}

fn open_database(path: &Path, tables: &[Table]) -> fjall::Result<OpenDatabase> {
    // fjall's first thread does not compact, and spins on each compaction request until another thread is free.
    let database = Database::builder(path).max_journaling_size(MAX_JOURNAL_SIZE).worker_threads(3).open()?;
    let open_keyspace = |&table| Ok((table, database.keyspace(&format!("{table:?}"), || get_table_options(table))?));
    let keyspaces = tables.iter().map(open_keyspace).collect::<fjall::Result<_>>()?;
    Ok(OpenDatabase {
        keyspaces,
        inner: database,
        removal: Removal { path: path.to_owned(), is_enabled: false.into() },
    })
}

fn copy_with_empty_journals(source: &Path, target: &Path) -> io::Result<()> {
    if is_journal(source) {
        return fs::write(target, []);
    } else if !source.is_dir() {
        return fs::copy(source, target).map(drop);
    }
    fs::create_dir(target)?;
    fs::read_dir(source)?.try_for_each(|entry| {
        let name = entry?.file_name();
        copy_with_empty_journals(&source.join(&name), &target.join(&name))
    })
}

/// Returns the rows that `table` held at its last flush, from both ends up to a damaged block.
fn read_flushed_rows(disk: &FjallDisk, path: &Path, table: Table) -> io::Result<WriteSequence> {
    const COPY_STORE: &str = "partial-salvage";
    let copy_path = disk.directory.join(COPY_STORE);
    disk.remove_store(COPY_STORE)?;
    let rows = catch_unwind(|| {
        copy_with_empty_journals(path, &copy_path)?;
        let database = open_database(&copy_path, &[table]).map_err(convert_error)?;
        let scan_rows = || convert_entries(database.keyspaces[&table].iter());
        let mut rows: BTreeMap<_, _> = scan_rows().map_while(Result::ok).collect();
        rows.extend(scan_rows().rev().map_while(Result::ok));
        Ok(rows.into_iter().map(|(key, value)| (key, Some(value))).collect())
    });
    disk.remove_store(COPY_STORE)?;
    rows.map_err(|_| create_corruption_error(format!("table {table:?} cannot be recovered")))?
}

impl Disk for FjallDisk {
    fn open_store(&self, name: &str, tables: &[Table]) -> io::Result<Arc<dyn Store>> {
        self.suspect_stores.check_store(&self.directory, name)?;
        if self.has_lost_sector_marker(name) {
            self.remove_lost_sector_marker(name)?;
        }
        let path = self.directory.join(name);
        if !path.exists() {
            // A crash or a full disk during the creation must not leave a store that looks damaged.
            let partial_name = format!("partial-{name}");
            self.remove_store(&partial_name)?;
            drop(open_database(&self.directory.join(&partial_name), tables).map_err(convert_error)?);
            sync_table_names(&self.directory.join(&partial_name))?;
            self.rename_store(&partial_name, name)?;
        }
        // fjall asserts some properties of its files.
        let database = catch_unwind(|| open_database(&path, tables));
        let database = database.map_err(|_| create_corruption_error(format!("store {name} cannot be recovered")))?;
        let database = Arc::new(database.map_err(convert_error)?);
        // Version 0.2 synced no table names, and the sync after a rename can have failed.
        sync_table_names(&path)?;
        sync_directory(&self.directory)?;
        self.open_databases.lock().insert(name.to_owned(), Arc::downgrade(&database));
        let markers =
            BatchMarkers::verify(tables, |table, range| convert_entries(database.keyspaces[&table].range(range)))?;
        let progress = ProgressFile::open(&path, markers.get_batch_count())?;
        if progress.get_synced_batch_count() < markers.get_batch_count() {
            rewrite_journals(&path)?;
        }
        Ok(Arc::new(FjallStore { database, markers: markers.into(), progress: progress.into() }))
    }

    fn prepare_salvage(&self, name: &str, table: Table) -> SalvageJob<'_> {
        let path = self.directory.join(name);
        let paths = fs::read_dir(&path).into_iter().flatten().map_while(Result::ok).map(|entry| entry.path());
        let journals: Vec<_> = paths.filter(|path| is_journal(path)).flat_map(|path| read_journal(&path)).collect();
        Box::new(move || {
            let rows = read_flushed_rows(self, &path, table)
                .inspect_err(|error| tracing::warn!(%error, "cannot read the flushed rows of a damaged store"));
            journals.into_iter().flat_map(|content| parse_journal(&content)).chain(rows).collect()
        })
    }

    fn report_failed_start(&self) {
        self.list_stores().iter().flatten().for_each(|name| self.suspect_stores.add_store(name));
    }

    fn is_store_readable(&self, name: &str) -> bool {
        lost_sectors::find_unreadable_blocks(&self.directory.join(name)).is_ok_and(|blocks| blocks.is_empty())
    }

    fn has_lost_sector_marker(&self, name: &str) -> bool {
        self.directory.join(name).join(lost_sectors::LOST_SECTOR_MARKER).exists()
    }

    fn remove_lost_sector_marker(&self, name: &str) -> io::Result<()> {
        lost_sectors::remove_lost_sector_marker(&self.directory.join(name))
    }

    fn list_stores(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.directory)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn rename_store(&self, name: &str, new_name: &str) -> io::Result<()> {
        if self.open_databases.lock().get(name).is_some_and(|database| database.strong_count() > 0) {
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, format!("store {name} is still open")));
        }
        fs::rename(self.directory.join(name), self.directory.join(new_name))?;
        sync_directory(&self.directory)
    }

    fn remove_store(&self, name: &str) -> io::Result<()> {
        match fs::remove_dir_all(self.directory.join(name)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    }

    fn sync_with_position(&self, log: &dyn Store, position: Bytes) -> io::Result<()> {
        self.use_position_file(|file| file.write_position(position, || log.sync()))
    }

    fn read_position(&self) -> Option<StoredPosition> {
        self.use_position_file(|file| Ok(file.read_position())).ok()?
    }

    fn write_applied_position(&self, position: Bytes) -> io::Result<()> {
        self.use_applied_position_file(|file| file.write_value(&position))
    }

    fn read_applied_position(&self) -> Option<Bytes> {
        self.use_applied_position_file(|file| Ok(file.read_value())).ok()?
    }

    fn get_available_byte_count(&self) -> io::Result<u64> {
        let statistics = nix::sys::statvfs::statvfs(&self.directory)?;
        #[allow(clippy::unnecessary_cast, reason = "the types differ between platforms")]
        Ok(statistics.blocks_available() as u64 * statistics.fragment_size() as u64)
    }

    fn run_job(&self, job: Box<dyn FnOnce() + Send>) -> BoxFuture<'static, ()> {
        tokio::task::spawn_blocking(job).map(drop).boxed()
    }
}

struct Removal {
    path: PathBuf,
    is_enabled: AtomicBool,
}

impl Drop for Removal {
    fn drop(&mut self) {
        if *self.is_enabled.get_mut() {
            let path = self.path.clone();
            // The next start removes what this thread leaves.
            std::thread::spawn(move || fs::remove_dir_all(path));
        }
    }
}

/// The fields are dropped in order, so the database closes before its removal.
struct OpenDatabase {
    keyspaces: BTreeMap<Table, Keyspace>,
    inner: Database,
    removal: Removal,
}

fn convert_entries(entries: fjall::Iter) -> Entries<'static> {
    Box::new(
        entries.map(|guard| guard.into_inner().map(|(key, value)| (key.into(), value.into())).map_err(convert_error)),
    )
}

struct FjallStore {
    database: Arc<OpenDatabase>,
    markers: Mutex<BatchMarkers>,
    progress: Mutex<ProgressFile>,
}

impl Lookup for FjallStore {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.database.keyspaces[&table].get(key).map_err(convert_error)?.map(Into::into))
    }
}

impl View for FjallStore {
    fn scan(&self, table: Table, range: KeyRange) -> Entries<'_> {
        convert_entries(self.database.keyspaces[&table].range(exclude_markers(range)))
    }
}

impl Store for FjallStore {
    fn create_snapshot(&self) -> Box<dyn View> {
        Box::new(FjallSnapshot { snapshot: self.database.inner.snapshot(), database: self.database.clone() })
    }

    fn write(&self, mut batch: Batch) -> io::Result<()> {
        fedvar_faults::wait_for_disk();
        // The lock is held until the commit, so that the markers are in the journal's order.
        let mut markers = self.markers.lock();
        markers.add_markers(&mut batch);
        let mut writes = fjall::OwnedWriteBatch::with_capacity(self.database.inner.clone(), batch.len());
        for (table, key, value) in batch {
            match value {
                Some(value) => writes.insert(&self.database.keyspaces[&table], key, value),
                None => writes.remove(&self.database.keyspaces[&table], key),
            }
        }
        writes.durability(Some(PersistMode::Buffer)).commit().map_err(convert_error)?;
        self.progress.lock().record_write(markers.get_batch_count())
    }

    fn sync(&self) -> io::Result<()> {
        fedvar_faults::delay_sync();
        let batch_count = self.markers.lock().get_batch_count();
        self.database.inner.persist(PersistMode::SyncData).map_err(convert_error)?;
        self.progress.lock().record_sync(batch_count)
    }

    fn has_all_writes(&self) -> bool {
        self.progress.lock().has_all_writes
    }

    fn get_table_size(&self, table: Table) -> u64 {
        self.database.keyspaces[&table].disk_space()
    }

    fn remove_on_drop(&self) {
        self.database.removal.is_enabled.store(true, Ordering::Relaxed);
    }
}

struct FjallSnapshot {
    snapshot: fjall::Snapshot,
    database: Arc<OpenDatabase>,
}

impl Lookup for FjallSnapshot {
    fn get(&self, table: Table, key: &[u8]) -> io::Result<Option<Bytes>> {
        Ok(self.snapshot.get(&self.database.keyspaces[&table], key).map_err(convert_error)?.map(Into::into))
    }
}

impl View for FjallSnapshot {
    fn scan(&self, table: Table, range: KeyRange) -> Entries<'_> {
        convert_entries(self.snapshot.range(&self.database.keyspaces[&table], exclude_markers(range)))
    }
}

#[test]
fn salvage_reads_flushed_rows_on_both_sides_of_a_damaged_block() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("log");
    let database = open_database(&path, &[Table::Log]).unwrap();
    let create_row =
        |index: u64| (Bytes::from(index.to_be_bytes().to_vec()), Some(Bytes::from(vec![index as u8; 500])));
    for (key, value) in (0..1_000).map(create_row) {
        database.keyspaces[&Table::Log].insert(key, value.unwrap()).unwrap();
    }
    database.keyspaces[&Table::Log].rotate_memtable_and_wait().unwrap();
    let table_directory = database.keyspaces[&Table::Log].path().join("tables");
    drop(database);
    fs::write(path.join("0.jnl"), "damaged").unwrap();
    let table_path = fs::read_dir(table_directory).unwrap().next().unwrap().unwrap().path();
    let mut content = fs::read(&table_path).unwrap();
    let offset = content.len() / 3;
    content[offset] ^= 4;
    fs::write(table_path, content).unwrap();

    let rows = FjallDisk::new(directory.path()).unwrap().prepare_salvage("log", Table::Log)().concat();
    let intact_count = (0..1_000).map(create_row).filter(|row| rows.contains(row)).count();
    assert!(intact_count == rows.len() && (980..1_000).contains(&intact_count), "{intact_count} of {}", rows.len());
}
