//! Sorted rows of one dataset, in the form that workers send and coordinators merge.
//!
//! Each row is a record of fixed size: the distance from the previous row, the bases of an SNV, and a
//! [`CountsWord`]. Other keys and other counts follow each other in a second list.

use bytes::Bytes;
use fedvar_genome::interval::MAX_POSITION;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::counts::VariantCounts;
use crate::key::{Bases, RowKey};
use crate::row_counts::{CountsWord, RowCounts, decode_counts, encode_counts};

/// A header of two bytes, and the word.
const RECORD_SIZE: usize = 10;
/// A header has the [`Bases`] below the distance.
const DISTANCE_SHIFT: u32 = 4;
const MAX_DISTANCE: u64 = (u16::MAX >> DISTANCE_SHIFT) as u64;
/// The header of a key in [`RowBatch::other_values`]. No SNV has these bases, which are equal.
const OTHER_KEY_HEADER: u16 = 0;

/// The variants that a dataset lists, in ascending order, each with its counts minus the dataset's baseline.
///
/// The counts over several datasets are then the sum of their rows and of all their baselines.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct RowBatch {
    records: Vec<u8>,
    /// In row order, the keys and the counts that the records lack. Deserialization checks that they are all there.
    other_values: Vec<u8>,
    last_position: u64,
}

/// The key of a row of a batch.
#[derive(Clone, Copy)]
pub(crate) enum BatchKey<'a> {
    Snv(Bases),
    Other(&'a RowKey<'a>),
}

impl<'a> BatchKey<'a> {
    #[inline]
    pub fn to_row_key(self, position: u64) -> RowKey<'a> {
        match self {
            Self::Snv(bases) => RowKey::from_bases(position, bases),
            Self::Other(key) => *key,
        }
    }
}

#[inline(always)]
fn split_record(record: &[u8; RECORD_SIZE]) -> (u16, CountsWord) {
    let [low_byte, high_byte, word @ ..] = *record;
    (u16::from_le_bytes([low_byte, high_byte]), CountsWord(u64::from_le_bytes(word)))
}

/// The unread rows of a batch.
#[derive(Clone, Copy)]
struct RowReader<'a> {
    records: &'a [[u8; RECORD_SIZE]],
    other_values: &'a [u8],
    /// That of the last row that was read.
    position: u64,
}

impl<'a> RowReader<'a> {
    /// Returns `None` after the last row, and if the next one is malformed.
    fn read_row(&mut self) -> Option<(RowKey<'a>, VariantCounts)> {
        let (header, word) = split_record(self.records.split_off_first()?);
        let key = match header {
            OTHER_KEY_HEADER => RowKey::decode(&mut self.other_values, &mut self.position)?.0,
            _ => {
                self.position += u64::from(header >> DISTANCE_SHIFT);
                RowKey::from_bases(self.position, Bases::from_code(header as u8))
            }
        };
        Some((key, if word.is_packed() { word.unpack() } else { decode_counts(&mut self.other_values)? }))
    }

    /// Visits and consumes the rows before position `end`. Returns the position of the next row, if there is one, or
    /// `None` if a row is malformed.
    #[inline(always)]
    fn visit_rows_before(
        &mut self,
        end: u64,
        mut visit: impl FnMut(u64, BatchKey<'_>, RowCounts<'_>),
    ) -> Option<Option<u64>> {
        while let Some((record, later_records)) = self.records.split_first() {
            let ((header, word), mut other_values) = (split_record(record), self.other_values);
            let (mut position, other_key, other_counts);
            position = self.position;
            let key = if header == OTHER_KEY_HEADER {
                other_key = RowKey::decode(&mut other_values, &mut position)?.0;
                BatchKey::Other(&other_key)
            } else {
                position += u64::from(header >> DISTANCE_SHIFT);
                BatchKey::Snv(Bases::from_code(header as u8))
            };
            if position >= end {
                return Some(Some(position));
            }
            let counts = if word.is_packed() {
                RowCounts::Packed(word)
            } else {
                other_counts = decode_counts(&mut other_values)?;
                RowCounts::Other(&other_counts)
            };
            visit(position, key, counts);
            *self = Self { records: later_records, other_values, position };
        }
        Some(None)
    }
}

impl RowBatch {
    /// # Panics
    /// If `key` starts before the last row.
    #[inline]
    pub fn push_row(&mut self, key: &RowKey<'_>, counts: VariantCounts) {
        self.push_counts(key, CountsWord::pack(&counts).map_or(RowCounts::Other(&counts), RowCounts::Packed));
    }

    pub(crate) fn push_counts(&mut self, key: &RowKey<'_>, counts: RowCounts<'_>) {
        let word = if let RowCounts::Packed(word) = counts { word } else { CountsWord::from_index(0) };
        match key.find_bases() {
            Some(bases) => self.push_snv(key.span.start, bases, word),
            None => self.push_other_key(key, word),
        }
        if let RowCounts::Other(counts) = counts {
            encode_counts(*counts, &mut self.other_values);
        }
    }

    /// # Panics
    /// If `position` is before the last row.
    #[inline(always)]
    pub(crate) fn push_snv(&mut self, position: u64, bases: Bases, word: CountsWord) {
        let distance = position.wrapping_sub(self.last_position);
        if distance > MAX_DISTANCE || u16::from(bases.to_code()) == OTHER_KEY_HEADER {
            return self.push_other_key(&RowKey::from_bases(position, bases), word);
        }
        self.last_position = position;
        self.push_record((distance as u16) << DISTANCE_SHIFT | u16::from(bases.to_code()), word);
    }

    #[inline(never)]
    fn push_other_key(&mut self, key: &RowKey<'_>, word: CountsWord) {
        assert!(key.span.start >= self.last_position, "the row at position {} is out of order", key.span.start);
        key.encode(0, &mut self.last_position, &mut self.other_values);
        self.push_record(OTHER_KEY_HEADER, word);
    }

    #[inline(always)]
    fn push_record(&mut self, header: u16, word: CountsWord) {
        let mut record = [0; RECORD_SIZE];
        record[..2].copy_from_slice(&header.to_le_bytes());
        record[2..].copy_from_slice(&word.0.to_le_bytes());
        self.records.extend_from_slice(&record);
    }

    pub(crate) fn reserve_rows(&mut self, row_count: usize) {
        self.records.reserve(row_count * RECORD_SIZE);
        self.other_values.reserve(2 * row_count);
    }

    /// Appends rows that follow this batch's rows. Only the first is encoded again.
    pub fn append(&mut self, other: &Self) {
        let mut reader = other.create_reader();
        if let Some((key, counts)) = reader.read_row() {
            self.push_row(&key, counts);
            self.records.extend_from_slice(reader.records.as_flattened());
            self.other_values.extend_from_slice(reader.other_values);
            self.last_position = other.last_position;
        }
    }

    pub fn count_rows(&self) -> usize {
        self.records.len() / RECORD_SIZE
    }

    pub fn byte_count(&self) -> usize {
        self.records.len() + self.other_values.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (RowKey<'_>, VariantCounts)> {
        let mut reader = self.create_reader();
        std::iter::from_fn(move || reader.read_row())
    }

    fn create_reader(&self) -> RowReader<'_> {
        RowReader { records: self.records.as_chunks().0, other_values: &self.other_values, position: 0 }
    }

    fn is_valid(&self) -> bool {
        let mut reader = self.create_reader();
        reader.visit_rows_before(MAX_POSITION + 1, |_, _, _| {}) == Some(None)
            && (reader.position, reader.other_values) == (self.last_position, &[])
            && self.records.len().is_multiple_of(RECORD_SIZE)
    }
}

/// Consumes the rows of a [`RowBatch`] in steps.
#[derive(Default)]
pub struct RowCursor {
    batch: RowBatch,
    row_index: usize,
    /// In [`RowBatch::other_values`].
    offset: usize,
    position: u64,
}

impl RowCursor {
    pub fn new(batch: RowBatch) -> Self {
        Self { batch, ..Self::default() }
    }

    #[inline(always)]
    fn create_reader(&self) -> RowReader<'_> {
        let RowReader { records, other_values, .. } = self.batch.create_reader();
        RowReader {
            records: &records[self.row_index..],
            other_values: &other_values[self.offset..],
            position: self.position,
        }
    }

    /// Returns the remaining rows, and does not consume them.
    pub fn iter(&self) -> impl Iterator<Item = (RowKey<'_>, VariantCounts)> {
        let mut reader = self.create_reader();
        std::iter::from_fn(move || reader.read_row())
    }

    /// Visits and consumes the rows before position `end`, and returns the position of the next row.
    #[inline(always)]
    pub(crate) fn visit_rows_before(
        &mut self,
        end: u64,
        visit: impl FnMut(u64, BatchKey<'_>, RowCounts<'_>),
    ) -> Option<u64> {
        let mut reader = self.create_reader();
        let next_position = reader.visit_rows_before(end, visit).expect("a batch has only valid rows");
        (self.row_index, self.offset, self.position) = (
            self.batch.count_rows() - reader.records.len(),
            self.batch.other_values.len() - reader.other_values.len(),
            reader.position,
        );
        next_position
    }
}

/// Serializes as a byte string, and not as a list of bytes.
struct ByteString<'a>(&'a [u8]);

impl Serialize for ByteString<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0)
    }
}

impl Serialize for RowBatch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.last_position, ByteString(&self.records), ByteString(&self.other_values)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RowBatch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (last_position, records, other_values): (u64, Bytes, Bytes) = Deserialize::deserialize(deserializer)?;
        let batch = Self { records: records.into(), other_values: other_values.into(), last_position };
        match batch.is_valid() {
            true => Ok(batch),
            false => Err(D::Error::custom(format!("the row batch that ends at position {last_position} is damaged"))),
        }
    }
}

impl std::fmt::Debug for RowBatch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use fedvar_genome::variant::Variant;

    use super::*;

    #[test]
    fn appended_batches_preserve_every_field() {
        let create_row = |position, reference: &str, alternate: &str, end, factor: i32| {
            let counts = VariantCounts::from_array(std::array::from_fn(|index| factor.wrapping_mul(index as i32 - 3)));
            (Variant { position, reference: reference.into(), alternate: alternate.into(), end }, counts)
        };
        let rows = [
            create_row(0, "N", "<DEL>", 900, 0),
            create_row(7, "A", "A", 7, 0),
            create_row(7, "G", "T", 7, 1),
            create_row(7 + MAX_DISTANCE, "T", "G", 7 + MAX_DISTANCE, 0),
            create_row(8 + 2 * MAX_DISTANCE, "C", "A", 8 + 2 * MAX_DISTANCE, 0),
            create_row(1 << 40, "A", "AC", 1 << 40, i32::MAX),
        ];
        for split_index in 0..=rows.len() {
            let mut batches = [RowBatch::default(), RowBatch::default()];
            for (index, (variant, counts)) in rows.iter().enumerate() {
                batches[usize::from(index >= split_index)].push_row(&RowKey::new(variant, Default::default()), *counts);
            }
            let [mut batch, suffix] = batches;
            batch.append(&suffix);
            assert_eq!(batch.iter().map(|(key, counts)| (key.to_variant(), counts)).collect::<Vec<_>>(), rows);
            let RowBatch { records, other_values, last_position } = &batch;
            let truncated_records = (0..=records.len()).map(|size| (&records[..size], &other_values[..]));
            let truncated_values = (0..=other_values.len()).map(|size| (&records[..], &other_values[..size]));
            for (records, other_values) in truncated_records.chain(truncated_values) {
                let mut encoded = Vec::new();
                postcard::to_extend(&(last_position, records, other_values), &mut encoded).unwrap();
                let is_whole = records.len() + other_values.len() == batch.byte_count();
                assert_eq!(postcard::from_bytes::<RowBatch>(&encoded).ok(), is_whole.then(|| batch.clone()));
            }
        }
    }
}
