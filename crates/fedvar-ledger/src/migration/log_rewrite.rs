//! Replaces the log store by a copy, which removes the purged results of format 1 from the disk.

use std::io;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;

use crate::command::Command;
use crate::disk::{ALL_KEYS, Disk, Store, Table, create_metadata_write};
use crate::raft::{Entry, get_commands};
use crate::repair::local::{LOG_STORE, LOG_TABLES, has_store};

/// Whether the files of a log store can hold results of format 1, although no entry does.
/// A purged log without this key can, because version 0.2 did not record it.
pub(crate) const FORMAT_1_RESULTS_KEY: &[u8] = b"has_format_1_results";
/// A start removes these two, like every store with their prefix.
const COPY_STORE: &str = "partial-copied-log";
const REPLACED_STORE: &str = "partial-replaced-log";

pub(crate) fn has_format_1_result(entry: &Entry) -> bool {
    get_commands(entry)
        .iter()
        .any(|command| matches!(command, Command::SubmitQuery { .. } | Command::FinishQuery { .. }))
}

/// Durably copies the metadata of `log`, and its entries from `first_key` on.
pub(crate) fn copy_log(disk: &dyn Disk, log: &dyn Store, first_key: Bytes) -> io::Result<()> {
    let mut batch = vec![create_metadata_write(FORMAT_1_RESULTS_KEY, &false)];
    for (table, range) in [(Table::Metadata, ALL_KEYS), (Table::Log, (Bound::Included(first_key), Bound::Unbounded))] {
        for row in log.scan(table, range) {
            let (key, value) = row?;
            batch.extend((key != FORMAT_1_RESULTS_KEY).then_some((table, key, Some(value))));
        }
    }
    disk.remove_store(COPY_STORE)?;
    let copy = disk.open_store(COPY_STORE, LOG_TABLES)?;
    copy.write(batch)?;
    copy.sync()
}

/// The log store must be closed, and unchanged since [`copy_log`].
pub(crate) fn replace_log_by_copy(disk: &dyn Disk) -> io::Result<Arc<dyn Store>> {
    disk.rename_store(LOG_STORE, REPLACED_STORE)?;
    disk.rename_store(COPY_STORE, LOG_STORE)?;
    let log = disk.open_store(LOG_STORE, LOG_TABLES)?;
    disk.remove_store(REPLACED_STORE)?;
    Ok(log)
}

/// Undoes a replacement that was interrupted between its two renamings.
pub(crate) fn restore_replaced_log(disk: &dyn Disk) -> io::Result<()> {
    if !has_store(disk, LOG_STORE)? && has_store(disk, REPLACED_STORE)? && has_store(disk, COPY_STORE)? {
        disk.rename_store(REPLACED_STORE, LOG_STORE)?;
    }
    Ok(())
}

#[test]
fn start_undoes_an_interrupted_replacement() {
    let (disk, key) = (crate::disk::MemoryDisk::default(), Bytes::from("key"));
    let open_log = || crate::repair::local::open_stores(&disk, 1, false).unwrap().0.0;
    let log = open_log();
    log.write(vec![(Table::Metadata, key.clone(), Some(key.clone()))]).unwrap();
    copy_log(&disk, &*log, Bytes::new()).unwrap();
    drop(log);
    disk.rename_store(LOG_STORE, REPLACED_STORE).unwrap();
    assert_eq!(open_log().get(Table::Metadata, &key).unwrap(), Some(key));
    assert!(!has_store(&disk, COPY_STORE).unwrap());
}
