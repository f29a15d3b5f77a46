//! The counts of one dataset's row, minus its baseline.
//!
//! Usual counts are *packed* into eight lanes, from which the other fields follow. Packing is linear, so a worker
//! multiplies the lanes of one person by the size of each class, and a merge adds lanes (journal/row-batches.md).
//!
//! Encoded lanes are a u32 for the called people and a u16 for each other lane. Other counts are a marker in place of
//! the u32, a mask of the fields that differ from what the others predict, and those differences.

use std::ops::AddAssign;

use fedvar_genome::varint::{read_varint, write_varint};

use crate::counts::{FIELD_COUNT, VariantCounts};
use crate::key::{decode_zigzag, encode_zigzag};

const LANE_COUNT: usize = 8;
const UNPACKED_MARKER: [u8; 4] = [u8::MAX; 4];
const PACKED_SIZE: usize = UNPACKED_MARKER.len() + (LANE_COUNT - 1) * size_of::<u16>();
/// No encoding is longer.
pub(crate) const MAX_ENCODED_SIZE: usize = UNPACKED_MARKER.len() + 5 * (1 + FIELD_COUNT);

/// Packed counts, or a sum of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CountLanes([i32; LANE_COUNT]);

impl CountLanes {
    /// Returns `None` unless the lanes unpack to `counts`.
    pub fn pack(counts: &VariantCounts) -> Option<Self> {
        let lanes = Self([
            counts.carrier_count,
            counts.unknown_quality_carrier_count,
            counts.homozygous_count,
            counts.missing_sample_count.wrapping_neg(),
            counts.called_sample_count.wrapping_mul(2).wrapping_sub(counts.allele_number),
            counts.filtered_carrier_count,
            counts.low_quality_carrier_count,
            counts.called_sample_count,
        ]);
        (lanes.to_counts() == *counts).then_some(lanes)
    }

    #[inline(always)]
    pub fn to_counts(self) -> VariantCounts {
        let [
            carrier_count,
            unknown_quality_carrier_count,
            homozygous_count,
            formerly_missing_count,
            single_allele_count,
            filtered_carrier_count,
            low_quality_carrier_count,
            called_sample_count,
        ] = self.0;
        let mut counts = VariantCounts {
            carrier_count,
            homozygous_count,
            called_sample_count,
            missing_sample_count: formerly_missing_count.wrapping_neg(),
            allele_number: single_allele_count.wrapping_neg(),
            filtered_carrier_count,
            low_quality_carrier_count,
            unknown_quality_carrier_count,
            ..VariantCounts::default()
        };
        counts += predict_counts(&counts);
        counts
    }

    #[inline(always)]
    pub fn get_carrier_count(self) -> i32 {
        self.0[0]
    }

    #[inline(always)]
    pub fn get_allele_count(self) -> i32 {
        self.get_carrier_count().wrapping_add(self.0[2])
    }

    #[inline(always)]
    pub fn add_multiple(&mut self, lanes: Self, factor: i32) {
        for (sum, lane) in self.0.iter_mut().zip(&lanes.0) {
            *sum = sum.wrapping_add(lane.wrapping_mul(factor));
        }
    }

    /// Returns `None` if a lane is negative or too large.
    #[inline(always)]
    fn encode(self) -> Option<[u8; PACKED_SIZE]> {
        let [short_lanes @ .., called_count] = self.0;
        let mut bytes = [0; PACKED_SIZE];
        let (called_bytes, short_bytes) = bytes.split_at_mut(UNPACKED_MARKER.len());
        called_bytes.copy_from_slice(&called_count.to_le_bytes());
        for (bytes, lane) in short_bytes.as_chunks_mut().0.iter_mut().zip(short_lanes) {
            *bytes = (lane as u16).to_le_bytes();
        }
        let short_bits = short_lanes.iter().fold(0, |bits, lane| bits | lane);
        (called_count >= 0 && u16::try_from(short_bits).is_ok()).then_some(bytes)
    }

    #[inline(always)]
    fn decode(bytes: &[u8; PACKED_SIZE]) -> Self {
        let mut lanes = [read_first_word(bytes).cast_signed(); LANE_COUNT];
        for (lane, bytes) in lanes.iter_mut().zip(bytes[UNPACKED_MARKER.len()..].as_chunks().0) {
            *lane = u16::from_le_bytes(*bytes).into();
        }
        Self(lanes)
    }
}

#[inline(always)]
fn read_first_word(&[first, second, third, fourth, ..]: &[u8; PACKED_SIZE]) -> u32 {
    u32::from_le_bytes([first, second, third, fourth])
}

impl AddAssign for CountLanes {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        self.add_multiple(other, 1);
    }
}

/// The counts of a row in either form.
#[derive(Clone, Copy, Debug)]
pub(crate) enum RowCounts<'a> {
    Packed(CountLanes),
    Other(&'a VariantCounts),
}

impl<'a> RowCounts<'a> {
    pub fn new(counts: &'a VariantCounts) -> Self {
        CountLanes::pack(counts).map_or(Self::Other(counts), Self::Packed)
    }

    #[inline(always)]
    pub fn exists(self) -> bool {
        match self {
            Self::Packed(lanes) => lanes.get_carrier_count() > 0,
            Self::Other(counts) => counts.exists(),
        }
    }

    #[inline]
    pub fn to_counts(self) -> VariantCounts {
        match self {
            Self::Packed(lanes) => lanes.to_counts(),
            Self::Other(counts) => *counts,
        }
    }

    #[inline(always)]
    pub fn encode(self, output: &mut Vec<u8>) {
        if let Self::Packed(lanes) = self
            && let Some(bytes) = lanes.encode()
        {
            output.extend_from_slice(&bytes);
        } else {
            output.extend(UNPACKED_MARKER);
            encode_counts(self.to_counts(), output);
        }
    }
}

/// Passes the counts at `offset` of `bytes` to `visit`. Returns `None` unless [`RowCounts::encode`] can have written them.
#[inline(always)]
pub(crate) fn visit_counts<T>(bytes: &[u8], offset: usize, visit: impl FnOnce(RowCounts<'_>) -> T) -> Option<T> {
    let input = bytes.get(offset..)?;
    match input.first_chunk::<PACKED_SIZE>() {
        Some(bytes) if read_first_word(bytes) != u32::from_le_bytes(UNPACKED_MARKER) => {
            Some(visit(RowCounts::Packed(CountLanes::decode(bytes))))
        }
        _ => Some(visit(RowCounts::Other(&decode_counts(&mut input.strip_prefix(&UNPACKED_MARKER)?)?))),
    }
}

/// Returns the usual values of the fields that follow from the others.
#[inline(always)]
fn predict_counts(counts: &VariantCounts) -> VariantCounts {
    VariantCounts {
        allele_count: counts.carrier_count.wrapping_add(counts.homozygous_count),
        allele_number: counts.called_sample_count.wrapping_mul(2),
        unlisted_sample_count: counts.called_sample_count.wrapping_add(counts.missing_sample_count).wrapping_neg(),
        ..VariantCounts::default()
    }
}

pub(crate) fn encode_counts(mut counts: VariantCounts, output: &mut Vec<u8>) {
    counts -= predict_counts(&counts);
    let fields = counts.to_array();
    let mut mask = fields.iter().rev().fold(0, |mask, &field| mask << 1 | u64::from(field != 0));
    write_varint(mask, output);
    while mask != 0 {
        write_varint(encode_zigzag(fields[mask.trailing_zeros() as usize].into()), output);
        mask &= mask - 1;
    }
}

/// Returns `None` unless `input` starts with the result of [`encode_counts`].
pub(crate) fn decode_counts(input: &mut &[u8]) -> Option<VariantCounts> {
    let (mut fields, mut mask) = ([0; FIELD_COUNT], read_varint(input)?);
    while mask != 0 {
        *fields.get_mut(mask.trailing_zeros() as usize)? = decode_zigzag(read_varint(input)?) as i32;
        mask &= mask - 1;
    }
    let mut counts = VariantCounts::from_array(fields);
    counts += predict_counts(&counts);
    Some(counts)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_at_the_limits_of_the_packed_form_are_preserved() {
        let all_lanes = [0, 1, u16::MAX.into(), i32::MAX].map(|lane| CountLanes([lane; LANE_COUNT]));
        for lanes in all_lanes.into_iter().chain([CountLanes([9, 0, 256, 65_535, 1, 2, 3, 70_000])]) {
            assert_eq!(CountLanes::pack(&lanes.to_counts()), Some(lanes));
            for (index, change) in (0..FIELD_COUNT).flat_map(|index| [-1, 0, 1].map(|change| (index, change))) {
                let (mut fields, mut bytes) = (lanes.to_counts().to_array(), vec![7]);
                fields[index] = fields[index].wrapping_add(change);
                let counts = VariantCounts::from_array(fields);
                RowCounts::new(&counts).encode(&mut bytes);
                let decode = |bytes: &[u8]| visit_counts(bytes, 1, |counts| counts.to_counts());
                assert!(bytes.len() <= 1 + MAX_ENCODED_SIZE);
                assert_eq!((decode(&bytes), decode(&bytes[..bytes.len() - 1])), (Some(counts), None));
                bytes.extend([u8::MAX; PACKED_SIZE]);
                assert_eq!(decode(&bytes), Some(counts));
            }
        }
    }

    #[test]
    fn sum_of_lanes_equals_sum_of_counts() {
        let classes =
            [[0, 0, 0, 0, 0, 0, 0, 1], [1, 1, 0, 0, 0, 1, 0, 1], [1, 0, 1, 0, 0, 0, 1, 1], [0, 0, 0, 1, 1, 0, 0, 1]];
        let (mut sum, mut expected) = (CountLanes::default(), VariantCounts::default());
        for (lanes, person_count) in
            classes.map(CountLanes).into_iter().cycle().zip([0, 1, 255, 256, 70_000, i32::MAX, 3])
        {
            sum.add_multiple(lanes, person_count);
            expected.add_multiple(&lanes.to_counts(), person_count);
            assert_eq!(sum.to_counts(), expected);
        }
    }
}
