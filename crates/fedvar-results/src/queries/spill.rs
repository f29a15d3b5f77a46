//! A file without a name, for the rows of a running query that do not fit its memory. It disappears with its last user.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use fedvar_ledger::{LedgerError, LedgerResult};

use crate::ResultStore;
use crate::directory::{Directory, File};
use crate::store::Store;

pub struct SpillFile {
    store: Arc<Store>,
    file: Box<dyn File>,
    size: AtomicU64,
}

/// Bytes in a [`SpillFile`].
#[derive(Clone)]
pub struct SpilledBytes {
    file: Arc<SpillFile>,
    offset: u64,
    size: usize,
    checksum: u32,
}

impl ResultStore {
    pub async fn create_spill_file(&self) -> LedgerResult<Arc<SpillFile>> {
        let file = self.store.local.run_write(|directory| directory.create_unnamed_file()).await?;
        Ok(Arc::new(SpillFile { store: self.store.clone(), file, size: AtomicU64::new(0) }))
    }
}

impl SpillFile {
    /// Fails once the file is larger than the space that it leaves free, so that no number of them fills the disk.
    pub async fn append_values(self: &Arc<Self>, values: Vec<Vec<u8>>) -> LedgerResult<Vec<SpilledBytes>> {
        let added_size = values.iter().map(|value| value.len() as u64).sum();
        let mut offset = self.size.fetch_add(added_size, Ordering::Relaxed);
        let available_byte_count = self.store.ledger.count_spare_disk_bytes();
        if offset + added_size > available_byte_count {
            return Err(LedgerError::DiskFull { available_byte_count });
        }
        let file = self.clone();
        let write_value = move |value: Vec<u8>| {
            file.file.write_range(offset, &value)?;
            let spilled =
                SpilledBytes { file: file.clone(), offset, size: value.len(), checksum: crc32fast::hash(&value) };
            offset += value.len() as u64;
            Ok(spilled)
        };
        Ok(self.store.local.run_write(move |_| values.into_iter().map(write_value).collect()).await?)
    }
}

impl SpilledBytes {
    pub async fn read_bytes(&self) -> LedgerResult<Bytes> {
        let Self { file, offset, size, checksum } = self.clone();
        let read = move |_: &dyn Directory| match file.file.read_range(offset, size)? {
            bytes if crc32fast::hash(&bytes) == checksum => Ok(bytes),
            _ => Err(io::Error::other(format!("the {size} spilled bytes at offset {offset} are damaged"))),
        };
        Ok(self.file.store.local.run_read(read).await?)
    }
}
