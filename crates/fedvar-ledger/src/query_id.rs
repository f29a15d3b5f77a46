//! Query identifiers.

use std::str::FromStr;
use std::{fmt, io};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::LedgerError;
use crate::disk::create_corruption_error;

const TIME_BYTE_COUNT: usize = 6;
const CHECKSUM_BYTE_COUNT: usize = 4;

/// 48 bits of ledger time in milliseconds, then 80 random bits.
///
/// The time makes keys sequential and tells an expired ID from an unknown one. The text form
/// appends a checksum, so that a mistyped ID is unknown instead of expired.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QueryId(pub(crate) [u8; 16]);

impl QueryId {
    pub fn new(ledger_time_ms: u64, random_bits: u128) -> Self {
        let random_bit_count = 8 * (16 - TIME_BYTE_COUNT);
        let random_bits = random_bits & ((1 << random_bit_count) - 1);
        Self((u128::from(ledger_time_ms) << random_bit_count | random_bits).to_be_bytes())
    }

    /// Returns this ID if it is above `previous`, or else a higher one that keeps 64 of its random bits.
    pub(crate) fn order_after(self, previous: Self) -> Self {
        let next_prefix = ((previous.to_u128() >> 64) + 1) << 64;
        self.max(Self((next_prefix | u128::from(self.to_u128() as u64)).to_be_bytes()))
    }

    pub fn get_ledger_time_ms(&self) -> u64 {
        (u128::from_be_bytes(self.0) >> (8 * (16 - TIME_BYTE_COUNT))) as u64
    }

    /// Reads the ID at the start of a stored key.
    pub(crate) fn from_key(key: &[u8]) -> io::Result<Self> {
        key.first_chunk().copied().map(Self).ok_or_else(|| create_corruption_error("a key is shorter than a query ID"))
    }

    pub(crate) fn to_key(self) -> Bytes {
        Bytes::copy_from_slice(&self.0)
    }

    /// Returns the first 32 digits of the text form as a number.
    pub fn to_u128(self) -> u128 {
        u128::from_be_bytes(self.0)
    }

    pub fn from_u128(number: u128) -> Self {
        Self(number.to_be_bytes())
    }

    /// Returns the lowest ID above this one.
    pub fn get_successor(self) -> Self {
        Self(self.to_u128().saturating_add(1).to_be_bytes())
    }

    fn compute_checksum(&self) -> [u8; CHECKSUM_BYTE_COUNT] {
        crc32fast::hash(&self.0).to_be_bytes()
    }
}

impl fmt::Display for QueryId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}{:08x}", u128::from_be_bytes(self.0), u32::from_be_bytes(self.compute_checksum()))
    }
}

impl fmt::Debug for QueryId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for QueryId {
    type Err = LedgerError;

    /// Fails with [`LedgerError::QueryNotFound`] for text that no coordinator issued.
    fn from_str(text: &str) -> Result<Self, LedgerError> {
        let mut bytes = [0; 16 + CHECKSUM_BYTE_COUNT];
        hex::decode_to_slice(text, &mut bytes).map_err(|_| LedgerError::QueryNotFound)?;
        let (id, checksum) = bytes.split_first_chunk().expect("the array is longer than an ID");
        let id = Self(*id);
        if checksum == id.compute_checksum() { Ok(id) } else { Err(LedgerError::QueryNotFound) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_of_one_millisecond_ascend() {
        let previous = QueryId::new(5, 9 << 64);
        let id = QueryId::new(5, 7).order_after(previous);
        assert!(id > previous && id.get_ledger_time_ms() == 5);
        assert_eq!(QueryId::new(6, 7).order_after(id), QueryId::new(6, 7));
    }
}
