//! Records how many batches a store has written and synced, apart from its journal.
//!
//! fjall takes a zeroed block for the end of the journal, and then opens a consistent but older store.
//! The file is never synced. It is written after the batch or the sync, so an old version is still a lower bound.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use fedvar_protocol::{Digest, codec};
use serde::{Deserialize, Serialize};

use super::create_corruption_error;

const FILE_NAME: &str = "progress-1";
/// Less than a sector, so that a write is atomic.
const FILE_SIZE: usize = 128;
const BOOT_ID_PATH: &str = "/proc/sys/kernel/random/boot_id";

#[derive(Default, Serialize, Deserialize)]
struct Progress {
    synced_batch_count: u64,
    written_batch_count: u64,
    /// The boot in which the last batch was written.
    boot_id: String,
}

pub struct ProgressFile {
    file: File,
    progress: Progress,
    current_boot_id: String,
    /// The store opened with every batch that was ever written to it, synced or not.
    pub has_all_writes: bool,
}

/// Returns `None` for a new or damaged file, which gives no bound.
fn read_progress(file: &File) -> Option<Progress> {
    let mut content = [0; FILE_SIZE];
    file.read_exact_at(&mut content, 0).ok()?;
    let (body, digest): (_, &Digest) = content.split_last_chunk()?;
    (blake3::hash(body) == *digest).then(|| codec::decode_prefix(body).ok())?
}

impl ProgressFile {
    /// Fails with a corruption error if the store in `directory` has synced more than its `batch_count` batches.
    pub fn open(directory: &Path, batch_count: u64) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(directory.join(FILE_NAME))?;
        let (progress, current_boot_id) = (read_progress(&file).unwrap_or_default(), fs::read_to_string(BOOT_ID_PATH)?);
        if batch_count < progress.synced_batch_count {
            let message = format!("the store has {batch_count} of {} synced batches", progress.synced_batch_count);
            return Err(create_corruption_error(message));
        }
        let has_all_writes = progress.boot_id == current_boot_id && batch_count >= progress.written_batch_count;
        Ok(Self { file, progress, current_boot_id, has_all_writes })
    }

    pub fn record_write(&mut self, batch_count: u64) -> io::Result<()> {
        self.progress.written_batch_count = batch_count;
        self.progress.boot_id.clone_from(&self.current_boot_id);
        self.write_file()
    }

    pub fn record_sync(&mut self, batch_count: u64) -> io::Result<()> {
        self.progress.synced_batch_count = self.progress.synced_batch_count.max(batch_count);
        self.write_file()
    }

    fn write_file(&self) -> io::Result<()> {
        let mut content = codec::encode(&self.progress);
        content.resize(FILE_SIZE - size_of::<Digest>(), 0);
        content.extend_from_slice(blake3::hash(&content).as_bytes());
        self.file.write_all_at(&content, 0)
    }
}

#[cfg(test)]
mod tests {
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
        ProgressFile { current_boot_id: "earlier".into(), ..file }.record_write(1).unwrap();
        assert!(!ProgressFile::open(directory.path(), 1).unwrap().has_all_writes);
    }
}
