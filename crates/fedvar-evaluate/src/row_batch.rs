//! Sorted rows of one dataset, in the compact form that workers send.
//!
//! A row is its key and its counts. Usual counts are *packed* into one word, which decodes without a loop. Others
//! are a mask of the counts that differ from what the others predict, and those differences.

use bytes::Bytes;
use fedvar_genome::varint::{read_varint, write_varint};
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::counts::{FIELD_COUNT, VariantCounts};
use crate::key::{RowKey, decode_zigzag, encode_zigzag};

/// The lowest bits of a packed word. A mask is shifted past the first.
const IS_PACKED: u64 = 1;
const IS_WIDE: u64 = 2;
const HAS_ONLY_FILTERED_CARRIERS: u64 = 4;
const HAS_ONLY_KNOWN_QUALITIES: u64 = 8;
const FLAG_COUNT: u32 = 4;
/// The widths of [`list_packed_values`] in the other bits of a word of 4 bytes, and of a wide one.
const PACKED_WIDTHS: [[u32; 5]; 2] = [[6, 13, 5, 2, 2], [15, 19, 11, 10, 5]];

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

/// Returns `None` after the last row. `input` is from a batch, whose deserialization refuses damage.
#[inline(always)]
fn decode_row<'a>(input: &mut &'a [u8], position: &mut u64) -> Option<(RowKey<'a>, VariantCounts)> {
    if input.is_empty() {
        return None;
    }
    let (key, _) = RowKey::decode(input, position).expect("`push_row` encoded the key");
    Some((key, decode_counts(input).expect("`push_row` encoded the counts")))
}

/// Returns `None` unless `input` is a whole number of valid rows.
fn find_last_position(mut input: &[u8]) -> Option<u64> {
    let mut position = 0;
    while !input.is_empty() {
        RowKey::decode(&mut input, &mut position)?;
        decode_counts(&mut input)?;
    }
    Some(position)
}

/// The missing people are in zigzag code, because a half call is missing in the baseline. The last value is the number
/// of called people with only one called allele.
#[inline(always)]
fn list_packed_values(counts: &VariantCounts) -> [i32; 5] {
    let single_allele_count = counts.called_sample_count.wrapping_mul(2).wrapping_sub(counts.allele_number);
    [
        counts.carrier_count,
        counts.called_sample_count,
        encode_zigzag(counts.missing_sample_count.into()) as i32,
        counts.homozygous_count,
        single_allele_count,
    ]
}

#[inline(always)]
fn unpack_counts(word: u64, is_wide: bool) -> VariantCounts {
    let (mut fields, mut bits) = ([0; FIELD_COUNT], word >> FLAG_COUNT);
    for (field, width) in fields.iter_mut().zip(PACKED_WIDTHS[usize::from(is_wide)]) {
        (*field, bits) = ((bits & ((1 << width) - 1)) as i32, bits >> width);
    }
    fields[2] = decode_zigzag(fields[2] as u64) as i32;
    let allele_number = -std::mem::take(&mut fields[4]);
    let mut counts = VariantCounts { allele_number, ..VariantCounts::from_array(fields) };
    counts.filtered_carrier_count = counts.carrier_count * i32::from(word & HAS_ONLY_FILTERED_CARRIERS != 0);
    counts.unknown_quality_carrier_count = counts.carrier_count * i32::from(word & HAS_ONLY_KNOWN_QUALITIES == 0);
    counts += predict_counts(&counts);
    counts
}

/// Returns `None` unless the word decodes to `counts`.
#[inline(always)]
fn pack_counts(mut counts: VariantCounts, is_wide: bool) -> Option<u64> {
    let filter_flag = HAS_ONLY_FILTERED_CARRIERS * u64::from(counts.filtered_carrier_count != 0);
    let quality_flag = HAS_ONLY_KNOWN_QUALITIES * u64::from(counts.unknown_quality_carrier_count == 0);
    let (mut word, mut shift) = (IS_PACKED + IS_WIDE * u64::from(is_wide) + filter_flag + quality_flag, FLAG_COUNT);
    for (field, width) in list_packed_values(&counts).into_iter().zip(PACKED_WIDTHS[usize::from(is_wide)]) {
        (word, shift) = (word | u64::from(field.cast_unsigned()) << shift, shift + width);
    }
    counts -= unpack_counts(word, is_wide);
    (counts.to_array().iter().fold(0, |bits, residual| bits | residual) == 0).then_some(word)
}

#[inline(always)]
pub(crate) fn decode_counts(input: &mut &[u8]) -> Option<VariantCounts> {
    let counts;
    (counts, *input) = match u64::from(*input.first()?) {
        flags if flags & IS_PACKED == 0 => decode_differences(input)?,
        flags if flags & IS_WIDE == 0 => {
            let (bytes, rest) = input.split_first_chunk()?;
            (unpack_counts(u32::from_le_bytes(*bytes).into(), false), rest)
        }
        _ => {
            let (bytes, rest) = input.split_first_chunk()?;
            (unpack_counts(u64::from_le_bytes(*bytes), true), rest)
        }
    };
    Some(counts)
}

#[inline(never)]
fn decode_differences(mut input: &[u8]) -> Option<(VariantCounts, &[u8])> {
    let (mut fields, mut mask) = ([0; FIELD_COUNT], read_varint(&mut input)? >> 1);
    while mask != 0 {
        *fields.get_mut(mask.trailing_zeros() as usize)? = decode_zigzag(read_varint(&mut input)?) as i32;
        mask &= mask - 1;
    }
    let mut counts = VariantCounts::from_array(fields);
    counts += predict_counts(&counts);
    Some((counts, input))
}

#[inline(always)]
pub(crate) fn encode_counts(counts: VariantCounts, output: &mut Vec<u8>) {
    let excess_bits =
        list_packed_values(&counts).iter().zip(PACKED_WIDTHS[0]).fold(0, |bits, (field, width)| bits | field >> width);
    if excess_bits == 0
        && let Some(word) = pack_counts(counts, false)
    {
        output.extend_from_slice(&(word as u32).to_le_bytes());
    } else if let Some(word) = pack_counts(counts, true) {
        output.extend_from_slice(&word.to_le_bytes());
    } else {
        encode_differences(counts, output);
    }
}

#[inline(never)]
fn encode_differences(mut counts: VariantCounts, output: &mut Vec<u8>) {
    counts -= predict_counts(&counts);
    let fields = counts.to_array();
    write_varint(fields.iter().rev().fold(0, |mask, &field| (mask | u64::from(field != 0)) << 1), output);
    for field in fields {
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
        if find_last_position(&bytes) != Some(last_position) {
            return Err(D::Error::custom(format!("the row batch that ends at position {last_position} is damaged")));
        }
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
    fn counts_at_the_limits_of_the_packed_form_are_preserved() {
        let [narrow, wide] = [false, true].map(|is_wide| unpack_counts(u64::MAX, is_wide));
        assert_eq!(pack_counts(wide, true), Some(u64::MAX));
        for (counts, change) in [(narrow, 0), (narrow, 1), (wide, 0), (wide, 1), (VariantCounts::default(), -1)] {
            for index in 0..FIELD_COUNT {
                let (mut fields, mut bytes) = (counts.to_array(), Vec::new());
                fields[index] += change;
                encode_counts(VariantCounts::from_array(fields), &mut bytes);
                assert_eq!(decode_counts(&mut &bytes[..]), Some(VariantCounts::from_array(fields)));
                assert_eq!(decode_counts(&mut &bytes[..bytes.len() - 1]), None);
            }
        }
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
        for size in 0..=batch.bytes.len() {
            let mut encoded = Vec::new();
            postcard::to_extend(&(batch.last_position, &batch.bytes[..size]), &mut encoded).unwrap();
            assert_eq!(postcard::from_bytes::<RowBatch>(&encoded).is_ok(), size == batch.bytes.len(), "{size} bytes");
        }
    }
}
