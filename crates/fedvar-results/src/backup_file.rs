//! A backup file is a zstd frame with the catalog, and then the audit log: a skippable frame for each
//! part, and an empty one that marks the end. The catalog states whether an audit log follows it.

use std::io::{self, BufReader, Read};

use fedvar_ledger::Backup;
pub use fedvar_ledger::{RestoreRequest, RestoreStep};

use crate::audit::backup::verify_part;

/// The limit of a part of the audit log, and of one request of a restore.
pub const MAX_FRAME_SIZE: usize = 120 << 20;
const SKIPPABLE_MAGIC: [u8; 4] = 0x184d_2a50_u32.to_le_bytes();

pub fn encode_catalog_frame(backup: &Backup) -> io::Result<Vec<u8>> {
    let mut encoder = zstd::Encoder::new(Vec::new(), zstd::DEFAULT_COMPRESSION_LEVEL)?;
    backup.write_to(&mut encoder)?;
    encoder.finish()
}

/// An empty `part` is the end marker.
pub fn encode_audit_frame(part: &[u8]) -> Vec<u8> {
    [&SKIPPABLE_MAGIC[..], &(part.len() as u32).to_le_bytes(), part].concat()
}

fn create_error(cause: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("invalid catalog backup: {cause}"))
}

pub struct BackupReader<R> {
    input: BufReader<R>,
    has_audit_log: bool,
}

impl<R: Read> BackupReader<R> {
    /// Returns the catalog and a reader of the audit log. `max_catalog_size` limits the decompressed bytes.
    pub fn open(input: R, max_catalog_size: u64) -> io::Result<(Backup, Self)> {
        let (mut decoder, mut content) = (zstd::Decoder::new(input)?.single_frame(), Vec::new());
        decoder.by_ref().take(max_catalog_size.saturating_add(1)).read_to_end(&mut content).map_err(|error| {
            create_error(&format!("it is truncated or damaged, or was not written by `fedvar admin backup`: {error}"))
        })?;
        if content.len() as u64 > max_catalog_size {
            let message = format!("the catalog exceeds {max_catalog_size} bytes; use `fedvar admin restore`");
            return Err(io::Error::new(io::ErrorKind::FileTooLarge, message));
        }
        let backup = Backup::decode(&content).map_err(io::Error::other)?;
        let has_audit_log = backup.audit_end_unix_ms > 0;
        Ok((backup, Self { has_audit_log, input: decoder.finish() }))
    }

    fn read_bytes(&mut self, size: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        match self.input.by_ref().take(size.min(MAX_FRAME_SIZE) as u64).read_to_end(&mut bytes)? == size {
            true => Ok(bytes),
            false => Err(create_error("its audit log is truncated")),
        }
    }

    /// Returns the next verified part, or `None` after the last one.
    pub fn read_audit_part(&mut self) -> io::Result<Option<Vec<u8>>> {
        if !self.has_audit_log {
            return Ok(None);
        }
        let size = self.read_bytes(8)?.strip_prefix(&SKIPPABLE_MAGIC).and_then(|size| size.try_into().ok());
        let part = self
            .read_bytes(u32::from_le_bytes(size.ok_or_else(|| create_error("its audit log is damaged"))?) as usize)?;
        self.has_audit_log = !part.is_empty();
        if !self.has_audit_log {
            return Ok(None);
        }
        verify_part(&part).map_err(io::Error::other)?;
        Ok(Some(part))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::audit::backup::add_part_checksum;

    #[test]
    fn every_truncation_is_an_error() {
        let parts = [b"one", b"two"].map(|body| add_part_checksum(body));
        let audit_log = [&parts[0][..], &parts[1], b""].map(encode_audit_frame).concat();
        for (audit_end_unix_ms, audit_log, expected) in [(1, &audit_log[..], &parts[..]), (0, &[], &[])] {
            let catalog = encode_catalog_frame(&Backup { audit_end_unix_ms, ..Backup::default() }).unwrap();
            let file = [&catalog, audit_log].concat();
            let read_parts = |size: usize| {
                let (.., mut reader) = BackupReader::open(&file[..size], u64::MAX)?;
                std::iter::from_fn(|| reader.read_audit_part().transpose()).collect::<io::Result<Vec<_>>>()
            };
            assert_eq!(read_parts(file.len()).unwrap(), expected);
            assert!((0..file.len()).all(|size| read_parts(size).is_err()));
            assert_eq!(BackupReader::open(&file[..], 10).err().unwrap().kind(), io::ErrorKind::FileTooLarge);
        }
    }
}
