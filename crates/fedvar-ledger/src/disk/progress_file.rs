//! Records how many batches a store has written and synced, apart from its journal.
//!
//! fjall takes a zeroed block for the end of the journal, and then opens a consistent but older store.
//! The file is never synced. It is written after the batch or the sync, so an old version is still a lower bound.

use std::io;
use std::path::Path;

use serde::{Deserialize, Serialize};

use super::create_corruption_error;
use super::sector_file::{SectorFile, get_boot_id};

const FILE_NAME: &str = "progress-1";

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    synced_batch_count: u64,
    written_batch_count: u64,
    /// The boot in which the last batch was written.
    boot_id: String,
}

pub struct ProgressFile {
    file: SectorFile<128>,
    progress: Progress,
    /// The store opened with every batch that was ever written to it, synced or not.
    pub has_all_writes: bool,
}

impl ProgressFile {
    /// Fails with a corruption error if the store in `directory` has synced more than its `batch_count` batches.
    pub fn open(directory: &Path, batch_count: u64) -> io::Result<Self> {
        let file = SectorFile::open(&directory.join(FILE_NAME))?;
        let progress: Progress = file.read_value().unwrap_or_default();
        if batch_count < progress.synced_batch_count {
            let message = format!("the store has {batch_count} of {} synced batches", progress.synced_batch_count);
            return Err(create_corruption_error(message));
        }
        let has_all_writes = progress.boot_id == get_boot_id() && batch_count >= progress.written_batch_count;
        Ok(Self { file, progress, has_all_writes })
    }

    pub fn get_synced_batch_count(&self) -> u64 {
        self.progress.synced_batch_count
    }

    pub fn record_write(&mut self, batch_count: u64) -> io::Result<()> {
        self.progress.written_batch_count = batch_count;
        get_boot_id().clone_into(&mut self.progress.boot_id);
        self.file.write_value(&self.progress)
    }

    pub fn record_sync(&mut self, batch_count: u64) -> io::Result<()> {
        self.progress.synced_batch_count = self.progress.synced_batch_count.max(batch_count);
        self.file.write_value(&self.progress)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::sync::Arc;

    use super::*;
    use crate::disk::{Disk, FjallDisk, Store, Table, create_metadata_write};

    /// Writes two batches, and reopens the store with the second one zeroed if `is_erased`.
    fn reopen_store(directory: &Path, is_synced: bool, is_erased: bool) -> io::Result<Arc<dyn Store>> {
        let (disk, journal_path) = (FjallDisk::new(directory)?, directory.join("store/0.jnl"));
        let write_batch = |value: u32| {
            let store = disk.open_store("store", &[Table::Metadata]).unwrap();
            store.write(vec![create_metadata_write(b"key", &value)]).unwrap();
            if is_synced {
                store.sync().unwrap();
            }
        };
        write_batch(1);
        let mut first_journal = fs::read(&journal_path)?;
        write_batch(2);
        if is_erased {
            first_journal.resize(fs::metadata(&journal_path)?.len() as usize, 0);
            fs::write(journal_path, first_journal)?;
        }
        disk.open_store("store", &[Table::Metadata])
    }

    #[test]
    fn zeroed_synced_batch_is_damage() {
        let directory = tempfile::tempdir().unwrap();
        assert_eq!(reopen_store(directory.path(), true, true).err().unwrap().kind(), io::ErrorKind::InvalidData);
    }

    #[test]
    fn store_knows_whether_it_has_lost_an_unsynced_batch() {
        for is_erased in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            assert_eq!(reopen_store(directory.path(), false, is_erased).unwrap().has_all_writes(), !is_erased);
        }
    }

    #[test]
    fn writes_of_an_earlier_boot_are_not_trusted() {
        let directory = tempfile::tempdir().unwrap();
        let file = ProgressFile::open(directory.path(), 0).unwrap();
        file.file.write_value(&Progress { boot_id: "earlier".into(), ..Default::default() }).unwrap();
        assert!(!ProgressFile::open(directory.path(), 1).unwrap().has_all_writes);
    }
}
