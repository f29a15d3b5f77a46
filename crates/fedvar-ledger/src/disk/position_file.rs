//! The file behind [`super::Disk::sync_with_position`].

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::StoredPosition;
use super::fjall_disk::sync_directory;
use super::sector_file::{SectorFile, get_boot_id};

#[derive(Serialize, Deserialize)]
struct Record {
    /// Releases up to 0.4 synced the record only at a clean stop. Any other one counts only in this boot.
    boot_id: Option<String>,
    position: Bytes,
}

type Write = (Record, Sender<io::Result<()>>);

/// It has its own thread, because a new one for each write would wait long for a busy CPU.
pub struct PositionFile {
    /// It is the last evidence of what a damaged disk has acknowledged, so it has two copies.
    file: Arc<SectorFile<512, 2>>,
    writes: Sender<Write>,
}

impl PositionFile {
    pub fn open(directory: &Path) -> io::Result<Self> {
        let (file, (writes, queue)) = (Arc::new(SectorFile::open(&directory.join("position-1"))?), channel::<Write>());
        // A power loss could otherwise remove a new file, whatever was synced in it.
        sync_directory(directory)?;
        let written_file = file.clone();
        std::thread::Builder::new().name("ledger-position".into()).spawn(move || {
            for (record, reply) in queue {
                let _ = reply.send(written_file.write_value(&record).and_then(|()| written_file.sync()));
            }
        })?;
        Ok(Self { file, writes })
    }

    pub fn read_position(&self) -> Option<StoredPosition> {
        let record: Record = self.file.read_value()?;
        Some(StoredPosition {
            bytes: record.position,
            is_latest: record.boot_id.is_none_or(|boot_id| boot_id == get_boot_id()),
        })
    }

    /// Makes `position` durable while `sync_log` runs. In sequence, the two would double the latency of a commit.
    pub fn write_position(&self, position: Bytes, sync_log: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let (reply, receiver) = channel();
        let _ = self.writes.send((Record { boot_id: None, position }, reply));
        sync_log().and(receiver.recv().map_err(io::Error::other)?)
    }
}

#[test]
fn unsynced_position_of_an_earlier_boot_does_not_count() {
    let (directory, position) = (tempfile::tempdir().unwrap(), Bytes::from("position"));
    let file = PositionFile::open(directory.path()).unwrap();
    file.file.write_value(&Record { boot_id: Some("earlier".into()), position: position.clone() }).unwrap();
    assert!(!file.read_position().unwrap().is_latest);
    file.write_position(position.clone(), || Ok(())).unwrap();
    assert_eq!(file.read_position(), Some(StoredPosition { bytes: position, is_latest: true }));
}

#[test]
fn position_outlasts_one_damaged_sector() {
    let damages: [fn(&mut Vec<u8>); 4] = [
        |content| content[3] ^= 4,
        |content| content[..4_096].fill(0),
        |content| content.iter_mut().rev().take(512).for_each(|byte| *byte = 0),
        |content| content.truncate(content.len() / 2),
    ];
    for damage in damages {
        let (directory, position) = (tempfile::tempdir().unwrap(), Bytes::from("position"));
        let (file, path) = (PositionFile::open(directory.path()).unwrap(), directory.path().join("position-1"));
        file.write_position(position.clone(), || Ok(())).unwrap();
        let mut content = std::fs::read(&path).unwrap();
        damage(&mut content);
        std::fs::write(&path, content).unwrap();
        assert_eq!(file.read_position(), Some(StoredPosition { bytes: position, is_latest: true }));
    }
}
