//! Sorted rows of one dataset, in the form that workers send and coordinators merge.
//!
//! Each row is a record of fixed size: the distance from the previous row, the bases of an SNV, and the distance from
//! the previous row's counts to its own. The counts are in a second list, where rows can share them, and the keys of
//! other variants are in a third.

use bytes::Bytes;
use fedvar_genome::interval::MAX_POSITION;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::counts::VariantCounts;
use crate::key::{Bases, RowKey};
use crate::prefetch::{prefetch_item, prefetch_prefix};
use crate::row_counts::{MAX_ENCODED_SIZE, RowCounts, visit_counts};

/// A header (u16), and the change of the offset in [`RowBatch::counts`] (i16).
const RECORD_SIZE: usize = 4;
/// A header has the [`Bases`] below the distance.
const DISTANCE_SHIFT: u32 = 4;
const MAX_DISTANCE: u64 = (u16::MAX >> DISTANCE_SHIFT) as u64;
/// The header of a key in [`RowBatch::other_keys`]. No SNV has these bases, which are equal.
const OTHER_KEY_HEADER: u16 = 0;
/// A row has only counts within this many bytes of the end of the list, so a record reaches those of the next row.
const MAX_COUNTS_DISTANCE: usize = i16::MAX as usize - MAX_ENCODED_SIZE;
/// After this many bytes of records, the processor has noticed that they are read in order.
const PREFETCH_SIZE: usize = 512;
pub(crate) const VALIDITY_INVARIANT: &str = "a batch has only valid rows";

/// The variants that a dataset lists, in ascending order, each with its counts minus the dataset's baseline.
///
/// The counts over several datasets are then the sum of their rows and of all their baselines. Deserialization checks
/// every row.
#[derive(Clone, Default)]
pub struct RowBatch {
    records: Vec<u8>,
    /// In row order, the keys that the records lack.
    other_keys: Vec<u8>,
    /// Results of [`RowCounts::encode`].
    counts: Vec<u8>,
    last_position: u64,
    last_counts_offset: usize,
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

/// The unread rows of a batch.
#[derive(Clone, Copy)]
struct RowReader<'a> {
    records: &'a [[u8; RECORD_SIZE]],
    other_keys: &'a [u8],
    /// Those of the last row that was read.
    position: u64,
    counts_offset: usize,
}

impl<'a> RowReader<'a> {
    /// Returns the header and the offset of the counts of the next row, and the later records.
    #[inline(always)]
    fn split_record(&self) -> Option<(u16, usize, &'a [[u8; RECORD_SIZE]])> {
        let (&[header @ .., low_byte, high_byte], records) = self.records.split_first()?;
        let counts_offset = self.counts_offset.wrapping_add_signed(i16::from_le_bytes([low_byte, high_byte]).into());
        Some((u16::from_le_bytes(header), counts_offset, records))
    }

    /// Returns the key and the offset of the counts of the next row, or `None` after the last.
    fn read_row(&mut self) -> Option<(RowKey<'a>, usize)> {
        let header;
        (header, self.counts_offset, self.records) = self.split_record()?;
        let key = match header {
            OTHER_KEY_HEADER => RowKey::decode(&mut self.other_keys, &mut self.position).expect(VALIDITY_INVARIANT).0,
            _ => {
                self.position += u64::from(header >> DISTANCE_SHIFT);
                RowKey::from_bases(self.position, Bases::from_code(header as u8))
            }
        };
        Some((key, self.counts_offset))
    }

    /// Visits the position, the key and the offset of the counts of the rows before position `end`, and consumes them.
    /// Returns the position of the next row, if there is one, or `None` if a key is malformed or `visit` fails.
    #[inline(always)]
    fn visit_rows_before(
        &mut self,
        end: u64,
        mut visit: impl FnMut(u64, BatchKey<'_>, usize) -> Option<()>,
    ) -> Option<Option<u64>> {
        while let Some((header, counts_offset, records)) = self.split_record() {
            if header == OTHER_KEY_HEADER {
                let (mut other_keys, mut position) = (self.other_keys, self.position);
                let key = RowKey::decode(&mut other_keys, &mut position)?.0;
                if position >= end {
                    return Some(Some(position));
                }
                visit(position, BatchKey::Other(&key), counts_offset)?;
                *self = Self { records, other_keys, position, counts_offset };
            } else {
                let position = self.position + u64::from(header >> DISTANCE_SHIFT);
                if position >= end {
                    return Some(Some(position));
                }
                visit(position, BatchKey::Snv(Bases::from_code(header as u8)), counts_offset)?;
                *self = Self { records, position, counts_offset, ..*self };
            }
        }
        Some(None)
    }
}

impl RowBatch {
    /// # Panics
    /// If `key` starts before the last row.
    #[inline]
    pub fn push_row(&mut self, key: &RowKey<'_>, counts: VariantCounts) {
        let counts_offset = self.push_counts(RowCounts::new(&counts));
        self.push_key(key, counts_offset);
    }

    /// Appends the counts of the next row, and returns their offset.
    #[inline(always)]
    pub(crate) fn push_counts(&mut self, counts: RowCounts<'_>) -> usize {
        let offset = self.counts.len();
        counts.encode(&mut self.counts);
        offset
    }

    /// Returns whether the next row can have the counts at `offset`, which an earlier row has.
    #[inline(always)]
    pub(crate) fn can_share_counts(&self, offset: usize) -> bool {
        self.counts.len() - offset <= MAX_COUNTS_DISTANCE
    }

    #[inline]
    pub(crate) fn push_key(&mut self, key: &RowKey<'_>, counts_offset: usize) {
        match key.find_bases() {
            Some(bases) => self.push_snv(key.span.start, bases, counts_offset),
            None => self.push_other_key(key, counts_offset),
        }
    }

    /// # Panics
    /// If `position` is before the last row.
    #[inline(always)]
    pub(crate) fn push_snv(&mut self, position: u64, bases: Bases, counts_offset: usize) {
        let distance = position.wrapping_sub(self.last_position);
        if distance > MAX_DISTANCE || u16::from(bases.to_code()) == OTHER_KEY_HEADER {
            return self.push_other_key(&RowKey::from_bases(position, bases), counts_offset);
        }
        self.last_position = position;
        self.push_record((distance as u16) << DISTANCE_SHIFT | u16::from(bases.to_code()), counts_offset);
    }

    #[inline(never)]
    fn push_other_key(&mut self, key: &RowKey<'_>, counts_offset: usize) {
        assert!(key.span.start >= self.last_position, "the row at position {} is out of order", key.span.start);
        key.encode(0, &mut self.last_position, &mut self.other_keys);
        self.push_record(OTHER_KEY_HEADER, counts_offset);
    }

    #[inline(always)]
    fn push_record(&mut self, header: u16, counts_offset: usize) {
        let change = counts_offset.wrapping_sub(std::mem::replace(&mut self.last_counts_offset, counts_offset));
        let change = i16::try_from(change.cast_signed()).expect("consecutive rows have nearby counts");
        self.records
            .extend_from_slice(&(u32::from(change.cast_unsigned()) << u16::BITS | u32::from(header)).to_le_bytes());
    }

    /// Reserves about the memory for the rows that have `size` bytes in Counts blocks.
    pub(crate) fn reserve_rows(&mut self, size: usize) {
        self.records.reserve(size);
        self.other_keys.reserve(size / 6);
        self.counts.reserve(size / 2);
    }

    /// Appends rows that follow this batch's rows. Only the first key is encoded again.
    pub fn append(&mut self, other: &Self) {
        let (mut reader, base_offset) = (other.create_reader(), self.counts.len());
        if let Some((key, counts_offset)) = reader.read_row() {
            self.push_key(&key, base_offset + counts_offset);
            self.records.extend_from_slice(reader.records.as_flattened());
            self.other_keys.extend_from_slice(reader.other_keys);
            self.counts.extend_from_slice(&other.counts);
            (self.last_position, self.last_counts_offset) =
                (other.last_position, base_offset + other.last_counts_offset);
        }
    }

    pub fn count_rows(&self) -> usize {
        self.records.len() / RECORD_SIZE
    }

    pub fn byte_count(&self) -> usize {
        self.records.len() + self.other_keys.len() + self.counts.len()
    }

    /// Returns the bytes to which the offsets of counts refer.
    pub(crate) fn get_encoded_counts(&self) -> &[u8] {
        &self.counts
    }

    pub fn iter(&self) -> impl Iterator<Item = (RowKey<'_>, VariantCounts)> {
        self.iter_from(self.create_reader())
    }

    fn iter_from<'a>(&'a self, mut reader: RowReader<'a>) -> impl Iterator<Item = (RowKey<'a>, VariantCounts)> {
        std::iter::from_fn(move || reader.read_row()).map(|(key, offset)| {
            (key, visit_counts(&self.counts, offset, |counts| counts.to_counts()).expect(VALIDITY_INVARIANT))
        })
    }

    fn create_reader(&self) -> RowReader<'_> {
        RowReader { records: self.records.as_chunks().0, other_keys: &self.other_keys, position: 0, counts_offset: 0 }
    }

    /// Returns the offset of the last row's counts, or `None` if the batch is damaged.
    fn validate_rows(&self) -> Option<usize> {
        let mut reader = self.create_reader();
        let starts_at_first_counts = reader.split_record().is_none_or(|(_, offset, _)| offset == 0);
        let validate_counts = |_, _: BatchKey<'_>, offset| visit_counts(&self.counts, offset, |_| {});
        let is_valid = reader.visit_rows_before(MAX_POSITION + 1, validate_counts) == Some(None)
            && (reader.position, reader.other_keys) == (self.last_position, &[])
            && self.records.len().is_multiple_of(RECORD_SIZE)
            && starts_at_first_counts
            && self.can_share_counts(reader.counts_offset);
        is_valid.then_some(reader.counts_offset)
    }
}

/// Equal rows can share their counts in different ways.
impl PartialEq for RowBatch {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Eq for RowBatch {}

/// Consumes the rows of a [`RowBatch`] in steps.
#[derive(Default)]
pub struct RowCursor {
    batch: RowBatch,
    row_index: usize,
    /// In [`RowBatch::other_keys`].
    key_offset: usize,
    position: u64,
    counts_offset: usize,
}

impl RowCursor {
    pub fn new(batch: RowBatch) -> Self {
        Self { batch, ..Self::default() }
    }

    #[inline(always)]
    fn create_reader(&self) -> RowReader<'_> {
        let RowReader { records, other_keys, .. } = self.batch.create_reader();
        RowReader {
            records: &records[self.row_index..],
            other_keys: &other_keys[self.key_offset..],
            position: self.position,
            counts_offset: self.counts_offset,
        }
    }

    /// Starts to load the next rows.
    #[inline]
    pub fn prefetch_rows(&self) {
        let reader = self.create_reader();
        prefetch_prefix(reader.records.as_flattened(), PREFETCH_SIZE);
        prefetch_prefix(reader.other_keys, PREFETCH_SIZE / 4);
    }

    /// Returns the remaining rows, and does not consume them.
    pub fn iter(&self) -> impl Iterator<Item = (RowKey<'_>, VariantCounts)> {
        self.batch.iter_from(self.create_reader())
    }

    pub(crate) fn get_encoded_counts(&self) -> &[u8] {
        self.batch.get_encoded_counts()
    }

    /// Visits and consumes the rows before position `end`, each with the offset of its counts. Returns the position of
    /// the next row.
    #[inline(always)]
    pub(crate) fn visit_rows_before(
        &mut self,
        end: u64,
        mut visit: impl FnMut(u64, BatchKey<'_>, usize),
    ) -> Option<u64> {
        let (mut reader, counts) = (self.create_reader(), self.get_encoded_counts());
        let next_position = reader.visit_rows_before(
            end,
            #[inline(always)]
            |position, key, offset| {
                prefetch_item(counts, offset);
                visit(position, key, offset);
                Some(())
            },
        );
        (self.row_index, self.key_offset, self.position, self.counts_offset) = (
            self.batch.count_rows() - reader.records.len(),
            self.batch.other_keys.len() - reader.other_keys.len(),
            reader.position,
            reader.counts_offset,
        );
        next_position.expect(VALIDITY_INVARIANT)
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
        let lists = [&self.records, &self.other_keys, &self.counts].map(|list| ByteString(list));
        (self.last_position, lists).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RowBatch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (last_position, lists): (u64, [Bytes; 3]) = Deserialize::deserialize(deserializer)?;
        let [records, other_keys, counts] = lists.map(Vec::from);
        let batch = Self { records, other_keys, counts, last_position, last_counts_offset: 0 };
        match batch.validate_rows() {
            Some(last_counts_offset) => Ok(Self { last_counts_offset, ..batch }),
            None => Err(D::Error::custom(format!("the row batch that ends at position {last_position} is damaged"))),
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
            let lists = [&batch.records[..], &batch.other_keys, &batch.counts];
            for (index, size) in
                (0..lists.len()).flat_map(|index| (0..=lists[index].len()).map(move |size| (index, size)))
            {
                let (mut truncated_lists, mut encoded) = (lists, Vec::new());
                truncated_lists[index] = &lists[index][..size];
                postcard::to_extend(&(batch.last_position, truncated_lists), &mut encoded).unwrap();
                let is_whole = truncated_lists == lists;
                assert_eq!(postcard::from_bytes::<RowBatch>(&encoded).ok(), is_whole.then(|| batch.clone()));
            }
        }
    }

    #[test]
    fn rows_share_counts_only_within_the_range_of_a_record() {
        let create_counts = |carrier_count| VariantCounts { carrier_count, ..VariantCounts::default() };
        let (mut batch, mut expected, bases) = (RowBatch::default(), Vec::new(), Bases::from_code(1));
        let shared_offset = batch.push_counts(RowCounts::Other(&create_counts(-1)));
        for position in 1..20_000 {
            if position % 2 == 1 && batch.can_share_counts(shared_offset) {
                batch.push_snv(position, bases, shared_offset);
                expected.push(create_counts(-1));
            } else {
                batch.push_row(&RowKey::from_bases(position, bases), create_counts(position as i32));
                expected.push(create_counts(position as i32));
            }
        }
        assert!(expected[2000] == create_counts(-1) && !batch.can_share_counts(shared_offset));
        let mut combined = RowBatch::default();
        combined.push_row(&RowKey::from_bases(0, bases), create_counts(5));
        combined.append(&batch);
        assert_eq!(combined.iter().skip(1).map(|row| row.1).collect::<Vec<_>>(), expected);
    }
}
