//! The file behind [`super::Disk::write_position`].
//!
//! A sync would double the syncs of a commit, and an older version of the file would be wrong. So it counts
//! only in the boot in which it was written, or if it was sealed: synced, with no write after that.

use std::io;
use std::path::Path;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::StoredPosition;
use super::sector_file::{SectorFile, get_boot_id};

#[derive(Serialize, Deserialize)]
struct Record {
    /// `None` once the record is sealed.
    boot_id: Option<String>,
    position: Bytes,
}

pub struct PositionFile {
    file: SectorFile<512>,
    /// The durable version of the file is known not to be a sealed one.
    is_unsealed: bool,
}

impl PositionFile {
    pub fn open(directory: &Path) -> io::Result<Self> {
        Ok(Self { file: SectorFile::open(&directory.join("position-1"))?, is_unsealed: false })
    }

    pub fn read_position(&self) -> Option<StoredPosition> {
        let record: Record = self.file.read_value()?;
        Some(StoredPosition {
            bytes: record.position,
            is_latest: record.boot_id.is_none_or(|boot_id| boot_id == get_boot_id()),
        })
    }

    pub fn write_position(&mut self, position: Bytes) -> io::Result<()> {
        self.file.write_value(&Record { boot_id: Some(get_boot_id().into()), position })?;
        if !self.is_unsealed {
            self.file.sync()?;
            self.is_unsealed = true;
        }
        Ok(())
    }

    pub fn seal(&mut self) -> io::Result<()> {
        let Some(position) = self.read_position().filter(|position| position.is_latest) else { return Ok(()) };
        self.is_unsealed = false;
        self.file.write_value(&Record { boot_id: None, position: position.bytes })?;
        self.file.sync()
    }
}

#[test]
fn position_of_an_earlier_boot_counts_only_if_it_is_sealed() {
    let (directory, position) = (tempfile::tempdir().unwrap(), Bytes::from("position"));
    let mut file = PositionFile::open(directory.path()).unwrap();
    file.file.write_value(&Record { boot_id: Some("earlier".into()), position: position.clone() }).unwrap();
    file.seal().unwrap();
    assert!(!file.read_position().unwrap().is_latest);

    let is_sealed = |file: &PositionFile| file.file.read_value::<Record>().unwrap().boot_id.is_none();
    let expected = Some(StoredPosition { bytes: position.clone(), is_latest: true });
    for _ in 0..2 {
        file.write_position(position.clone()).unwrap();
        assert!(!is_sealed(&file) && file.read_position() == expected);
        file.seal().unwrap();
        assert!(is_sealed(&file) && file.read_position() == expected);
    }
}
