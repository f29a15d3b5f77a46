//! A backup file is a zstd frame with the catalog, and then the audit log: a skippable frame for each
//! part, and an empty one that marks the end. The backups of version 0.1 have no audit log.

use std::io::{self, Cursor, Read};

/// Enough for a catalog of over a million files.
pub const MAX_FRAME_SIZE: usize = 120 << 20;
const SKIPPABLE_MAGIC: [u8; 4] = 0x184d_2a50_u32.to_le_bytes();

/// An empty `part` is the end marker.
pub fn encode_audit_frame(part: &[u8]) -> Vec<u8> {
    [&SKIPPABLE_MAGIC[..], &(part.len() as u32).to_le_bytes(), part].concat()
}

fn create_error(cause: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("invalid catalog backup: {cause}"))
}

pub struct BackupReader<R> {
    input: io::Chain<Cursor<Vec<u8>>, R>,
    has_audit_log: bool,
}

impl<R: Read> BackupReader<R> {
    /// Returns the compressed catalog, and a reader of the audit log.
    pub fn open(mut input: R) -> io::Result<(Vec<u8>, Self)> {
        let mut catalog = Vec::new();
        input.by_ref().take(MAX_FRAME_SIZE as u64 + 1).read_to_end(&mut catalog)?;
        let size = zstd::zstd_safe::find_frame_compressed_size(&catalog);
        let rest = catalog
            .split_off(size.map_err(|_| create_error("it is truncated, or was not written by `fedvar admin backup`"))?);
        Ok((catalog, Self { has_audit_log: !rest.is_empty(), input: Cursor::new(rest).chain(input) }))
    }

    fn read_bytes(&mut self, size: usize) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        match self.input.by_ref().take(size.min(MAX_FRAME_SIZE) as u64).read_to_end(&mut bytes)? == size {
            true => Ok(bytes),
            false => Err(create_error("its audit log is truncated")),
        }
    }

    /// Returns `None` after the last part.
    pub fn read_audit_part(&mut self) -> io::Result<Option<Vec<u8>>> {
        if !self.has_audit_log {
            return Ok(None);
        }
        let size = self.read_bytes(8)?.strip_prefix(&SKIPPABLE_MAGIC).and_then(|size| size.try_into().ok());
        let part = self
            .read_bytes(u32::from_le_bytes(size.ok_or_else(|| create_error("its audit log is damaged"))?) as usize)?;
        self.has_audit_log = !part.is_empty();
        Ok(self.has_audit_log.then_some(part))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn truncation_within_the_audit_log_is_an_error() {
        let catalog = zstd::encode_all(&b"catalog"[..], 1).unwrap();
        let file =
            [catalog.clone(), encode_audit_frame(b"one"), encode_audit_frame(b"two"), encode_audit_frame(b"")].concat();
        let read_parts = |size: usize| {
            let (_, mut reader) = BackupReader::open(&file[..size])?;
            std::iter::from_fn(|| reader.read_audit_part().transpose()).collect::<io::Result<Vec<_>>>()
        };
        assert_eq!(read_parts(file.len()).unwrap(), [b"one", b"two"]);
        assert_eq!(Vec::from_iter((0..file.len()).filter(|&size| read_parts(size).is_ok())), [catalog.len()]);
    }
}
