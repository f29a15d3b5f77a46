//! A digest of a source file to which each of its byte ranges contributes by itself.

use std::ops::{BitXor, Range};

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::storage::ObjectReader;

/// A range contributes the units that start in it.
pub const UNIT_SIZE: u64 = 1 << 20;

/// The exclusive or of the hashes of the file's units, each with its offset.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentDigest(u128);

impl BitXor for ContentDigest {
    type Output = Self;

    fn bitxor(self, other: Self) -> Self {
        Self(self.0 ^ other.0)
    }
}

/// Hashes the bytes that a decoder reads, and reads only those that the decoder skips.
pub struct ContentHasher {
    /// The bytes that are not hashed yet.
    remainder: Range<u64>,
    unit_hasher: blake3::Hasher,
    digest: ContentDigest,
}

impl ContentHasher {
    /// The digests of ranges that tile a file combine to that of the file.
    pub fn new(range: Range<u64>, file_size: u64) -> Self {
        let [start, end] = [range.start, range.end].map(|offset| offset.next_multiple_of(UNIT_SIZE).min(file_size));
        Self { remainder: start..end, unit_hasher: blake3::Hasher::new(), digest: ContentDigest::default() }
    }

    fn push_next_bytes(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() && !self.remainder.is_empty() {
            let unit_end = (self.remainder.start + 1).next_multiple_of(UNIT_SIZE).min(self.remainder.end);
            let size = bytes.len().min((unit_end - self.remainder.start) as usize);
            self.unit_hasher.update(bytes.split_off(..size).expect("`size` is at most the length"));
            self.remainder.start += size as u64;
            if self.remainder.start == unit_end {
                let hash = std::mem::take(&mut self.unit_hasher).update(&unit_end.to_le_bytes()).finalize();
                self.digest.0 ^= u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"));
            }
        }
    }

    fn read_until(&mut self, reader: &ObjectReader, end: u64) -> Result<()> {
        reader.visit_content(self.remainder.start..end.min(self.remainder.end), |bytes| {
            self.push_next_bytes(bytes);
            Ok(())
        })
    }

    /// Adds `bytes`, which `reader` has at `offset`.
    pub fn push_bytes(&mut self, reader: &ObjectReader, offset: u64, bytes: &[u8]) -> Result<()> {
        self.read_until(reader, offset)?;
        let hashed_size = self.remainder.start.saturating_sub(offset) as usize;
        self.push_next_bytes(bytes.get(hashed_size..).unwrap_or_default());
        Ok(())
    }

    pub fn finish(mut self, reader: &ObjectReader) -> Result<ContentDigest> {
        self.read_until(reader, u64::MAX)?;
        Ok(self.digest)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn digests_of_ranges_combine_to_that_of_the_file() {
        let compute_digest = |content: &[u8], offsets: &[u64]| {
            let mut file = tempfile::tempfile().unwrap();
            file.write_all(content).unwrap();
            let reader = ObjectReader::from_file(file).unwrap();
            let hash_range = |bounds: &[u64]| {
                let mut hasher = ContentHasher::new(bounds[0]..bounds[1], content.len() as u64);
                for offset in [bounds[0] + 9, bounds[0] + 5, bounds[1] - 20] {
                    hasher.push_bytes(&reader, offset, &content[offset as usize..][..15]).unwrap();
                }
                hasher.finish(&reader).unwrap()
            };
            offsets.windows(2).map(hash_range).reduce(BitXor::bitxor).unwrap()
        };
        let size = 3 * UNIT_SIZE + 77;
        let mut content = Vec::from_iter((0..size).map(|index| (index % 251) as u8));
        let expected = compute_digest(&content, &[0, size]);
        assert_eq!(compute_digest(&content, &[0, 100, UNIT_SIZE - 3, 2 * UNIT_SIZE, size - 40, size]), expected);
        content[2 * UNIT_SIZE as usize + 1] ^= 1;
        assert_ne!(compute_digest(&content, &[0, size]), expected);
    }
}
