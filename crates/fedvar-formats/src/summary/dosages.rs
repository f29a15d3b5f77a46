//! Each person's dosages, summed over all variants before a position.
//!
//! The difference of two such vectors gives the carriers and the alleles of the region between them, for any people.

use fedvar_evaluate::sample_set::SetDecoder;
use fedvar_evaluate::{Block, EvaluateError};

use crate::byte_reader::ByteReader;

/// The uncounted rows, the least sum and the bit width.
const HEADER_SIZE: usize = 13;

#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Dosages {
    /// By person number.
    pub sums: Vec<u32>,
    /// The rows with uncounted evidence.
    pub uncounted_row_count: u64,
}

/// Returns the size of an encoded vector.
pub fn compute_dosages_size(number_count: u32, bit_width: u32) -> usize {
    HEADER_SIZE + (number_count as usize * bit_width as usize).div_ceil(32) * 4
}

impl Dosages {
    pub fn new(number_count: u32) -> Self {
        Self { sums: vec![0; number_count as usize], uncounted_row_count: 0 }
    }

    pub fn add(&mut self, other: &Self) {
        self.sums.iter_mut().zip(&other.sums).for_each(|(sum, other_sum)| *sum = sum.wrapping_add(*other_sum));
        self.uncounted_row_count += other.uncounted_row_count;
    }

    /// Adds the rows that start in `block` to the vectors without and with `pass_only`.
    pub fn add_block(vectors: &mut [Self; 2], block: &Block) -> Result<(), EvaluateError> {
        let ([unfiltered, passing], mut decoder, mut rows) = (vectors, SetDecoder::default(), block.read_rows()?);
        while let Some(row) = rows.read_row()? {
            if row.key.span.start < block.interval.start {
                continue;
            }
            unfiltered.uncounted_row_count += u64::from(row.has_uncounted_evidence(false)?);
            passing.uncounted_row_count += u64::from(row.has_uncounted_evidence(true)?);
            row.visit_carriers(unfiltered.sums.len() as u32, &mut decoder, |call, people| {
                people.for_each(|person| {
                    unfiltered.sums[person as usize] += u32::from(call.get_copy_count(false));
                    passing.sums[person as usize] += u32::from(call.get_copy_count(true));
                });
            })?;
        }
        Ok(())
    }

    /// Stores each sum minus the least, in as many bits as the greatest needs, and at least `min_bit_width`.
    pub fn encode(&self, min_bit_width: u32) -> Vec<u8> {
        let minimum = self.sums.iter().copied().min().unwrap_or(0);
        let spread = self.sums.iter().copied().max().unwrap_or(0) - minimum;
        let bit_width = (u32::BITS - spread.leading_zeros()).max(min_bit_width);
        let mut output = Vec::with_capacity(compute_dosages_size(self.sums.len() as u32, bit_width));
        output.extend(self.uncounted_row_count.to_le_bytes());
        output.extend(minimum.to_le_bytes());
        output.push(bit_width as u8);
        let (mut bits, mut bit_count) = (0u64, 0);
        for &sum in &self.sums {
            bits |= u64::from(sum - minimum) << bit_count;
            bit_count += bit_width;
            if bit_count >= 32 {
                output.extend((bits as u32).to_le_bytes());
                (bits, bit_count) = (bits >> 32, bit_count - 32);
            }
        }
        if bit_count > 0 {
            output.extend((bits as u32).to_le_bytes());
        }
        output
    }

    /// Returns `None` unless `content` is a vector of `number_count` sums.
    pub fn decode(content: &[u8], number_count: u32) -> Option<Self> {
        Self::decode_people(content, number_count, 0..number_count)
    }

    /// Does [`Self::decode`] for only the sums of `people`. A number from `number_count` on gets the sum 0.
    pub(super) fn decode_people(content: &[u8], number_count: u32, people: impl Iterator<Item = u32>) -> Option<Self> {
        let mut reader = ByteReader(content);
        let (uncounted_row_count, minimum) = (reader.read_u64()?, reader.read_u32()?);
        let bit_width = u32::from(reader.read_u8()?);
        if bit_width > 32 || content.len() != compute_dosages_size(number_count, bit_width) {
            return None;
        }
        let (bytes, mask) = (reader.0, (1 << bit_width) - 1);
        let read_sum = |person: u32| {
            let bit_offset = person as usize * bit_width as usize;
            let bytes = &bytes[bit_offset / 8..];
            let read_last_bytes = || bytes.iter().rev().fold(0, |bits, &byte| bits << 8 | u64::from(byte));
            let bits = bytes.first_chunk().copied().map_or_else(read_last_bytes, u64::from_le_bytes);
            minimum.wrapping_add((bits >> (bit_offset % 8) & mask) as u32)
        };
        let sums = people.map(|person| if person < number_count { read_sum(person) } else { 0 }).collect();
        Some(Self { sums, uncounted_row_count })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_preserves_sums_of_every_width() {
        for spread in [0, 1, 1000, u32::MAX - 7] {
            let dosages =
                Dosages { sums: (0..67).map(|index| 7 + spread / (1 + index % 5)).collect(), uncounted_row_count: 3 };
            for min_bit_width in [0, 19, 32] {
                let content = dosages.encode(min_bit_width);
                assert_eq!(Dosages::decode(&content, 67).as_ref(), Some(&dosages));
                assert_eq!(Dosages::decode(&content[..content.len() - 1], 67), None);
            }
        }
    }
}
