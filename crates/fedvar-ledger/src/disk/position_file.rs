//! The file behind [`super::Disk::sync_with_position`].

use std::io;
use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::StoredPosition;
use super::sector_file::{SectorFile, get_boot_id};

#[derive(Serialize, Deserialize)]
struct Record {
    /// Releases up to 0.4 synced the record only at a clean stop. Any other one counts only in this boot.
    boot_id: Option<String>,
    position: Bytes,
}

pub struct PositionFile(SectorFile<512>);

impl PositionFile {
    pub fn open(directory: &Path) -> io::Result<Self> {
        SectorFile::open(&directory.join("position-1")).map(Self)
    }

    pub fn read_position(&self) -> Option<StoredPosition> {
        let record: Record = self.0.read_value()?;
        Some(StoredPosition {
            bytes: record.position,
            is_latest: record.boot_id.is_none_or(|boot_id| boot_id == get_boot_id()),
        })
    }

    pub fn write_position(&self, position: Bytes) -> io::Result<()> {
        self.0.write_value(&Record { boot_id: None, position })?;
        self.0.sync()
    }
}

#[test]
fn unsynced_position_of_an_earlier_boot_does_not_count() {
    let (directory, position) = (tempfile::tempdir().unwrap(), Bytes::from("position"));
    let file = PositionFile::open(directory.path()).unwrap();
    file.0.write_value(&Record { boot_id: Some("earlier".into()), position: position.clone() }).unwrap();
    assert!(!file.read_position().unwrap().is_latest);
    file.write_position(position.clone()).unwrap();
    assert_eq!(file.read_position(), Some(StoredPosition { bytes: position, is_latest: true }));
}
