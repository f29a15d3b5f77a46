//! A table of numbers that is delta-coded in memory as it is in the file.

use bytes::Bytes;
use fedvar_evaluate::key::{decode_zigzag, encode_zigzag};
use fedvar_genome::varint::{read_varint, write_varint};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A lookup decodes half of this many rows.
const ROWS_PER_CHUNK: usize = 32;

/// Each value is a varint of its difference from the value above it.
#[derive(Clone, Debug)]
pub(super) struct DeltaTable<const N: usize> {
    bytes: Vec<u8>,
    /// The first row of each chunk, and the offset after it.
    chunks: Vec<([u64; N], usize)>,
    last_row: [u64; N],
    row_count: usize,
}

impl<const N: usize> Default for DeltaTable<N> {
    fn default() -> Self {
        Self { bytes: Vec::new(), chunks: Vec::new(), last_row: [0; N], row_count: 0 }
    }
}

#[inline(always)]
fn decode_row<const N: usize>(input: &mut &[u8], mut row: [u64; N]) -> Option<[u64; N]> {
    for value in &mut row {
        *value = value.wrapping_add_signed(decode_zigzag(read_varint(input)?));
    }
    Some(row)
}

impl<const N: usize> DeltaTable<N> {
    pub fn row_count(&self) -> usize {
        self.row_count
    }

    /// Returns zeros if the table is empty.
    pub fn last_row(&self) -> [u64; N] {
        self.last_row
    }

    pub fn memory_size(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.chunks)
    }

    pub fn push_row(&mut self, row: [u64; N]) {
        for (value, previous_value) in row.iter().zip(self.last_row) {
            write_varint(encode_zigzag(value.wrapping_sub(previous_value) as i64), &mut self.bytes);
        }
        self.record_row(row, self.bytes.len());
    }

    fn record_row(&mut self, row: [u64; N], end_offset: usize) {
        if self.row_count.is_multiple_of(ROWS_PER_CHUNK) {
            self.chunks.push((row, end_offset));
        }
        (self.last_row, self.row_count) = (row, self.row_count + 1);
    }

    /// Returns the rows from `row_index` on.
    pub fn iter_from(&self, row_index: usize) -> impl Iterator<Item = [u64; N]> {
        let chunk = self.chunks.get(row_index / ROWS_PER_CHUNK);
        let mut input = chunk.map_or(&[][..], |&(_, offset)| &self.bytes[offset..]);
        let rows = std::iter::successors(chunk.map(|&(row, _)| row), move |&row| decode_row(&mut input, row));
        rows.skip(row_index % ROWS_PER_CHUNK)
    }

    pub fn get_row(&self, row_index: usize) -> Option<[u64; N]> {
        self.iter_from(row_index).next()
    }

    /// Returns the index of the last row whose first value is at most `value`, or else 0, and the rows from there on.
    pub fn iter_from_value(&self, value: u64) -> (usize, impl Iterator<Item = [u64; N]>) {
        let mut index = self.chunks.partition_point(|(row, _)| row[0] <= value).saturating_sub(1) * ROWS_PER_CHUNK;
        let mut rows = self.iter_from(index).peekable();
        let mut first_row = rows.next();
        while let Some(row) = rows.next_if(|row| row[0] <= value) {
            (index, first_row) = (index + 1, Some(row));
        }
        (index, first_row.into_iter().chain(rows))
    }

    /// Returns the number of rows whose first value is at most `value`. First values ascend.
    pub fn count_up_to(&self, value: u64) -> usize {
        let start = self.chunks.partition_point(|(row, _)| row[0] <= value).saturating_sub(1) * ROWS_PER_CHUNK;
        start + self.iter_from(start).take_while(|row| row[0] <= value).count()
    }
}

impl<const N: usize> Serialize for DeltaTable<N> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.bytes)
    }
}

impl<'de, const N: usize> Deserialize<'de> for DeltaTable<N> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (bytes, mut table) = (Vec::from(Bytes::deserialize(deserializer)?), Self::default());
        let mut input = &*bytes;
        while !input.is_empty() {
            let row = decode_row(&mut input, table.last_row);
            table.record_row(
                row.ok_or_else(|| serde::de::Error::custom("a table is truncated"))?,
                bytes.len() - input.len(),
            );
        }
        table.chunks.shrink_to_fit();
        Ok(Self { bytes, ..table })
    }
}
