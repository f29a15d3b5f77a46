//! Finds the sample columns of a VCF line that can have a small number in given fields, without parsing any.
//!
//! A mask has the separator before one field of each column. Adding it to the mask of all other bytes carries each bit
//! to the next separator, so one addition advances all columns of a vector by one field.

use std::ops::RangeInclusive;

use fedvar_evaluate::sample_set::for_each_set_bit;

use super::fields::NumberLimit;
use super::vectors::{VECTOR_SIZE, VectorKernel, run_kernel, with_padding};

/// A step loads one vector, so that it sees the four bytes after each of its separators.
const STEP_SIZE: usize = 60;
const STEP_MASK: u64 = (1 << STEP_SIZE) - 1;
/// One word holds a carry for each field.
pub(super) const MAX_FIELD_COUNT: usize = 64;

/// The tabs of the sample columns of one line, as one mask for each step.
#[derive(Default)]
pub(super) struct ColumnIndex(Vec<u64>);

struct NumberSearch<'a> {
    text: &'a [u8],
    limits: &'a [Option<NumberLimit>],
    tab_masks: &'a mut Vec<u64>,
    bitmap: &'a mut [u64],
}

impl VectorKernel for NumberSearch<'_> {
    #[inline(always)]
    fn run(self, match_bytes: impl Fn(&[u8; VECTOR_SIZE], RangeInclusive<u8>) -> u64) {
        let Self { text, limits, tab_masks, bitmap } = self;
        let needs_digits = limits.iter().flatten().any(|&limit| limit != NumberLimit::One);
        let (mut column_count, mut carries) = (0, [0; MAX_FIELD_COUNT]);
        tab_masks.resize(text.len().div_ceil(STEP_SIZE), 0);
        for (step, tab_mask) in tab_masks.iter_mut().enumerate() {
            // By limit, the bytes after which no number of at least that limit is known to follow.
            let (tabs, colons, may_be_small) = with_padding(
                &text[step * STEP_SIZE..],
                #[inline(always)]
                |bytes| {
                    let (tabs, colons) = (match_bytes(bytes, b'\t'..=b'\t'), match_bytes(bytes, b':'..=b':'));
                    let is_positive = match_bytes(bytes, b'1'..=b'9') >> 1;
                    let mut may_be_small = [!is_positive; 3];
                    if needs_digits {
                        let (digits, ends) = (match_bytes(bytes, b'0'..=b'9'), tabs | colons);
                        let has_two_digits = is_positive & digits >> 2 & ends >> 3;
                        let has_three_digits = is_positive & digits >> 2 & digits >> 3 & ends >> 4;
                        may_be_small[NumberLimit::Ten as usize] = !(has_two_digits | has_three_digits);
                        may_be_small[NumberLimit::Twenty as usize] =
                            !(has_two_digits & match_bytes(bytes, b'2'..=b'9') >> 1 | has_three_digits);
                    }
                    (tabs & STEP_MASK, colons & STEP_MASK, may_be_small)
                },
            );
            let (other_bytes, mut separators, mut candidates) = (!(tabs | colons) & STEP_MASK, tabs, 0);
            for (limit, carry) in limits.iter().zip(&mut carries) {
                candidates |= limit.map_or(0, |limit| separators & may_be_small[limit as usize]);
                let sum = separators + (other_bytes | separators) + *carry;
                (separators, *carry) = (sum & colons, sum >> STEP_SIZE);
            }
            for_each_set_bit(&[candidates], |offset| {
                let column = column_count + (tabs << (63 - offset)).count_ones() as usize - 1;
                bitmap[column / 64] |= 1 << (column % 64);
            });
            *tab_mask = tabs;
            column_count += tabs.count_ones() as usize;
        }
    }
}

struct ColumnSearch<'a> {
    tab_masks: &'a [u64],
    bitmap: &'a [u64],
    offsets: &'a mut Vec<(u32, u32)>,
}

impl VectorKernel for ColumnSearch<'_> {
    #[inline(always)]
    fn run(self, _: impl Fn(&[u8; VECTOR_SIZE], RangeInclusive<u8>) -> u64) {
        let (mut step, mut first_column) = (0, 0);
        for_each_set_bit(
            self.bitmap,
            #[inline(always)]
            |column| {
                while first_column + self.tab_masks[step].count_ones() <= column {
                    (first_column, step) = (first_column + self.tab_masks[step].count_ones(), step + 1);
                }
                let tabs = (first_column..column).fold(self.tab_masks[step], |tabs, _| tabs & (tabs - 1));
                self.offsets.push((column, (step * STEP_SIZE) as u32 + tabs.trailing_zeros() + 1));
            },
        );
    }
}

impl ColumnIndex {
    /// Indexes `text`, in which a tab precedes each column. Sets the bit of `bitmap` of at least each column with a
    /// field that starts with a number below that field's entry in `limits`, or with no number.
    pub fn search_numbers(&mut self, text: &[u8], limits: &[Option<NumberLimit>], bitmap: &mut [u64]) {
        assert!(limits.len() <= MAX_FIELD_COUNT);
        run_kernel(NumberSearch { text, limits, tab_masks: &mut self.0, bitmap }, VECTOR_SIZE);
    }

    /// Appends each column of `bitmap` to `offsets`, with the offset of its first byte in the indexed text.
    pub fn locate_columns(&self, bitmap: &[u64], offsets: &mut Vec<(u32, u32)>) {
        run_kernel(ColumnSearch { tab_masks: &self.0, bitmap, offsets }, VECTOR_SIZE);
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::decode::vectors::VECTOR_WIDTHS;

    /// Each with the highest limit that the search shows it to reach.
    const FIELDS: [(&str, u8); 14] = [
        ("", 0),
        (".", 0),
        ("0", 0),
        ("0,30", 0),
        ("025", 0),
        ("5,30", 1),
        ("9", 1),
        ("25e-1", 1),
        ("10", 10),
        ("19", 10),
        ("20", 20),
        ("99", 20),
        ("100", 20),
        ("1234567890123456789012345678901234567890123456789012345678901234567890", 1),
    ];

    #[test]
    fn search_finds_the_columns_with_small_fields_at_every_vector_width() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let choices = [None, Some(NumberLimit::One), Some(NumberLimit::Ten), Some(NumberLimit::Twenty)];
        for _ in 0..3000 {
            let limits = Vec::from_iter((0..random.random_range(0..6)).map(|_| *choices.choose(&mut random).unwrap()));
            let (mut text, mut expected) = (String::new(), Vec::new());
            for column in 0..random.random_range(1..200) {
                let fields =
                    Vec::from_iter((0..random.random_range(1..7)).map(|_| FIELDS.choose(&mut random).unwrap()));
                if fields
                    .iter()
                    .zip(&limits)
                    .any(|(field, limit)| limit.is_some_and(|limit| field.1 < limit.get_value()))
                {
                    expected.push((column, text.len() as u32 + 1));
                }
                text += "\t";
                text += &Vec::from_iter(fields.iter().map(|field| field.0)).join(":");
            }
            // A last field is a candidate more often, because no separator ends it.
            text += ":::::::";
            let last_offset = text.rfind('\t').unwrap() as u32 + 1;
            expected.retain(|&(_, offset)| offset != last_offset);
            for width in VECTOR_WIDTHS {
                let (mut index, mut bitmap, mut offsets) = (ColumnIndex::default(), [0; 4], Vec::new());
                let search = NumberSearch {
                    text: text.as_bytes(),
                    limits: &limits,
                    tab_masks: &mut index.0,
                    bitmap: &mut bitmap,
                };
                run_kernel(search, width);
                index.locate_columns(&bitmap, &mut offsets);
                offsets.retain(|&(_, offset)| offset != last_offset);
                assert_eq!(offsets, expected, "{text:?} {limits:?}");
            }
        }
    }
}
