//! Sorted rows of one dataset, in the compact form that workers send.
//!
//! A row is its key, a mask of the counts that differ from what the others predict, and those differences.
//! Most rows are SNVs with small, regular counts, and take a *packed* form that decodes without a branch.

use bytes::Bytes;
use fedvar_genome::interval::Interval;
use fedvar_genome::varint::{read_varint, write_varint};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::counts::{FIELD_COUNT, VariantCounts};
use crate::key::{RowKey, decode_zigzag, encode_zigzag, pack_bases, unpack_bases};

/// The fields whose bits are in the first byte of the mask.
const FREQUENT_FIELD_COUNT: usize = 7;

/// The two bits of the first byte that a key leaves to the row.
const IS_PACKED: u8 = 4;
const HAS_ONLY_FILTERED_CARRIERS: u8 = 8;
/// The widths, in the 8 further bytes of a packed row, of the distance from the previous row and of the first counts.
const PACKED_WIDTHS: [u32; 5] = [10, 13, 20, 14, 7];

/// The variants that a dataset lists, in ascending order, each with its counts minus the dataset's baseline.
///
/// The counts over several datasets are then the sum of their rows and of all their baselines.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct RowBatch {
    /// Always a whole number of valid rows.
    bytes: Vec<u8>,
    last_position: u64,
}

/// Returns the usual values of the fields that follow from the others.
#[inline]
fn predict_counts(counts: &VariantCounts) -> VariantCounts {
    VariantCounts {
        allele_count: counts.carrier_count.wrapping_add(counts.homozygous_count),
        allele_number: counts.called_sample_count.wrapping_mul(2),
        unlisted_sample_count: counts.called_sample_count.wrapping_add(counts.missing_sample_count).wrapping_neg(),
        ..VariantCounts::default()
    }
}

#[inline(always)]
fn unpack_counts(
    flags: u8,
    [_, carrier_count, called_sample_count, missing_sample_count, homozygous_count]: [i32; 5],
) -> VariantCounts {
    let mut counts = VariantCounts {
        carrier_count,
        called_sample_count,
        missing_sample_count,
        homozygous_count,
        filtered_carrier_count: carrier_count * i32::from(flags & HAS_ONLY_FILTERED_CARRIERS != 0),
        ..VariantCounts::default()
    };
    counts += predict_counts(&counts);
    counts
}

/// Returns `None` if the row has no packed form. `distance` is that from the previous row.
#[inline(always)]
fn pack_row(key: &RowKey<'_>, distance: u64, counts: VariantCounts) -> Option<[u8; 9]> {
    let filter_flag = HAS_ONLY_FILTERED_CARRIERS * u8::from(counts.filtered_carrier_count != 0);
    let flags = IS_PACKED | filter_flag | pack_bases(key.reference, key.alternate)?;
    let VariantCounts { carrier_count, called_sample_count, missing_sample_count, homozygous_count, .. } = counts;
    let values =
        [distance.try_into().ok()?, carrier_count, called_sample_count, missing_sample_count, homozygous_count];
    let (mut word, mut residuals) = (0, counts);
    residuals -= unpack_counts(flags, values);
    let mut excess_bits = residuals.to_array().iter().fold(0, |bits, residual| bits | residual);
    for (value, width) in values.iter().zip(PACKED_WIDTHS).rev() {
        excess_bits |= value >> width;
        word = word << width | u64::from(value.cast_unsigned());
    }
    let mut row = [flags; 9];
    row[1..].copy_from_slice(&word.to_le_bytes());
    (excess_bits == 0 && key.span.start == key.span.end && key.attributes == Default::default()).then_some(row)
}

#[inline(always)]
fn unpack_row([flags, bytes @ ..]: [u8; 9], position: &mut u64) -> (RowKey<'static>, VariantCounts) {
    let (mut word, mut values) = (u64::from_le_bytes(bytes), [0; 5]);
    for (value, width) in values.iter_mut().zip(PACKED_WIDTHS) {
        (*value, word) = ((word & ((1 << width) - 1)) as i32, word >> width);
    }
    *position += values[0] as u64;
    let (span, (reference, alternate)) = (Interval::new(*position, *position), unpack_bases(flags));
    (RowKey { span, reference, alternate, attributes: Default::default() }, unpack_counts(flags, values))
}

/// Returns `None` after the last row. A damaged batch panics, so it can never pass for a shorter one.
#[inline(always)]
fn decode_row<'a>(input: &mut &'a [u8], position: &mut u64) -> Option<(RowKey<'a>, VariantCounts)> {
    if input.first()? & IS_PACKED != 0 {
        let row;
        (row, *input) = input.split_first_chunk().expect("`push_row` packed the row");
        return Some(unpack_row(*row, position));
    }
    let (key, _) = RowKey::decode(input, position).expect("`push_row` encoded the key");
    Some((key, decode_counts(input).expect("`push_row` encoded the counts")))
}

/// The loop has a constant length, so the fields stay in registers (journal/row-merge.md).
#[inline(always)]
fn read_fields<const N: usize>(input: &mut &[u8], mask: u64) -> Option<[i32; N]> {
    let mut fields = [0; N];
    for (index, field) in fields.iter_mut().enumerate() {
        if mask & 1 << index != 0 {
            *field = decode_zigzag(read_varint(input)?) as i32;
        }
    }
    Some(fields)
}

#[inline(always)]
pub(crate) fn decode_counts(input: &mut &[u8]) -> Option<VariantCounts> {
    let (mut fields, mask) = ([0; FIELD_COUNT], read_varint(input)?);
    fields[..FREQUENT_FIELD_COUNT].copy_from_slice(&read_fields::<FREQUENT_FIELD_COUNT>(input, mask)?);
    if mask >> FREQUENT_FIELD_COUNT != 0 {
        fields[FREQUENT_FIELD_COUNT..].copy_from_slice(&read_fields::<{ FIELD_COUNT - FREQUENT_FIELD_COUNT }>(
            input,
            mask >> FREQUENT_FIELD_COUNT,
        )?);
    }
    let mut counts = VariantCounts::from_array(fields);
    counts += predict_counts(&counts);
    Some(counts)
}

#[inline(always)]
pub(crate) fn encode_counts(mut counts: VariantCounts, output: &mut Vec<u8>) {
    counts -= predict_counts(&counts);
    let (fields, mut mask) = (counts.to_array(), 0);
    for (index, &field) in fields.iter().enumerate() {
        mask |= u64::from(field != 0) << index;
    }
    write_varint(mask, output);
    write_fields(&fields[..FREQUENT_FIELD_COUNT], output);
    if mask >> FREQUENT_FIELD_COUNT != 0 {
        write_fields(&fields[FREQUENT_FIELD_COUNT..], output);
    }
}

#[inline(always)]
fn write_fields(fields: &[i32], output: &mut Vec<u8>) {
    for &field in fields {
        if field != 0 {
            write_varint(encode_zigzag(field.into()), output);
        }
    }
}

impl RowBatch {
    /// # Panics
    /// If `key` starts before the last row.
    #[inline(always)]
    pub fn push_row(&mut self, key: &RowKey<'_>, counts: VariantCounts) {
        assert!(key.span.start >= self.last_position, "the row at position {} is out of order", key.span.start);
        match pack_row(key, key.span.start - self.last_position, counts) {
            Some(row) => {
                self.bytes.extend_from_slice(&row);
                self.last_position = key.span.start;
            }
            None => self.push_unpacked_row(*key, counts),
        }
    }

    fn push_unpacked_row(&mut self, key: RowKey<'_>, counts: VariantCounts) {
        key.encode(0, &mut self.last_position, &mut self.bytes);
        encode_counts(counts, &mut self.bytes);
    }

    /// Appends rows that follow this batch's rows. Only the first is encoded again.
    pub fn append(&mut self, other: &Self) {
        let mut input = &*other.bytes;
        if let Some((key, counts)) = decode_row(&mut input, &mut 0) {
            self.push_row(&key, counts);
            self.bytes.extend_from_slice(input);
            self.last_position = other.last_position;
        }
    }

    pub fn byte_count(&self) -> usize {
        self.bytes.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (RowKey<'_>, VariantCounts)> {
        let (mut input, mut position) = (&*self.bytes, 0);
        std::iter::from_fn(move || decode_row(&mut input, &mut position))
    }
}

/// Consumes the rows of a [`RowBatch`] in steps.
#[derive(Default)]
pub struct RowCursor {
    bytes: Vec<u8>,
    offset: usize,
    position: u64,
}

impl RowCursor {
    pub fn new(batch: RowBatch) -> Self {
        Self { bytes: batch.bytes, offset: 0, position: 0 }
    }

    /// Visits and consumes the rows before position `end`, and returns the position of the next row.
    #[inline]
    pub fn visit_rows_before(&mut self, end: u64, mut visit: impl FnMut(&RowKey<'_>, VariantCounts)) -> Option<u64> {
        loop {
            let (mut input, mut position) = (&self.bytes[self.offset..], self.position);
            let (key, counts) = decode_row(&mut input, &mut position)?;
            if position >= end {
                return Some(position);
            }
            visit(&key, counts);
            (self.offset, self.position) = (self.bytes.len() - input.len(), position);
        }
    }
}

impl Serialize for RowBatch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.last_position, Bytes::copy_from_slice(&self.bytes)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RowBatch {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (last_position, bytes): (u64, Bytes) = Deserialize::deserialize(deserializer)?;
        Ok(Self { bytes: bytes.into(), last_position })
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
    fn rows_at_the_limits_of_the_packed_form_are_preserved() {
        let (mut batch, mut rows, mut packed_count) = (RowBatch::default(), Vec::new(), 0);
        for (index, width) in PACKED_WIDTHS.into_iter().enumerate() {
            for value in [(1 << width) - 1, 1 << width, -i32::from(index > 0)] {
                let mut values = [3; 5];
                values[index] = value;
                for changed_index in 0..=FIELD_COUNT {
                    let mut fields = unpack_counts(HAS_ONLY_FILTERED_CARRIERS * (index % 2) as u8, values).to_array();
                    fields.get_mut(changed_index).into_iter().for_each(|field| *field += 1);
                    let (position, old_size) = (batch.last_position + values[0] as u64, batch.byte_count());
                    let variant = Variant { position, reference: "G".into(), alternate: "T".into(), end: position };
                    batch.push_row(&RowKey::new(&variant, Default::default()), VariantCounts::from_array(fields));
                    rows.push((variant, VariantCounts::from_array(fields)));
                    packed_count += usize::from(batch.bytes[old_size] & IS_PACKED != 0);
                }
            }
        }
        assert_eq!(batch.iter().map(|(key, counts)| (key.to_variant(), counts)).collect::<Vec<_>>(), rows);
        assert_eq!(packed_count, PACKED_WIDTHS.len() + 1);
    }

    #[test]
    fn appended_batches_preserve_every_field() {
        let create_row = |position, reference: &str, alternate: &str, end, factor: i32| {
            let counts = VariantCounts::from_array(std::array::from_fn(|index| factor.wrapping_mul(index as i32 - 3)));
            (Variant { position, reference: reference.into(), alternate: alternate.into(), end }, counts)
        };
        let rows = [
            create_row(0, "N", "<DEL>", 900, 0),
            create_row(7, "G", "T", 7, 1),
            create_row(1 << 40, "A", "AC", 1 << 40, i32::MAX),
        ];
        let mut batches = [RowBatch::default(), RowBatch::default()];
        for (index, (variant, counts)) in rows.iter().enumerate() {
            batches[index.min(1)].push_row(&RowKey::new(variant, Default::default()), *counts);
        }
        let [mut batch, suffix] = batches;
        batch.append(&suffix);
        assert_eq!(batch.iter().map(|(key, counts)| (key.to_variant(), counts)).collect::<Vec<_>>(), rows);
    }
}
