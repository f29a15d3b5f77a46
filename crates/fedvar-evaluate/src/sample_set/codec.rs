//! The encoding of a set: its members' gaps, a bitmap or its complement's gaps, by density.

use bytes::Bytes;
use fedvar_genome::varint::{read_byte_string, read_varint_u32, write_varint};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{MAX_SAMPLE_COUNT, Members, SampleSet, count_set_bits, for_each_set_bit};

const SPARSE_TAG: u8 = 0;
const DENSE_TAG: u8 = 1;
/// One more than the last sample, then the gaps between the absent samples below it.
const COMPLEMENT_TAG: u8 = 2;

/// Writes the gaps between the set bits of `words` below `end_number`.
fn write_gaps(words: &[u64], end_number: u32, output: &mut Vec<u8>) {
    let mut next_number = 0;
    for_each_set_bit(words, |number| {
        if number < end_number {
            write_varint((number - next_number).into(), output);
            next_number = number + 1;
        }
    });
}

/// Reads a varint. Whether a gap has one byte or two is unpredictable, so that takes no branch.
#[inline(always)]
fn read_gap(input: &mut &[u8]) -> Option<u32> {
    match **input {
        [first, second, ..] if first & second < 0x80 => {
            let has_second = first >> 7;
            *input = &input[1 + usize::from(has_second)..];
            Some(u32::from(first & 0x7f) | u32::from(second * has_second) << 7)
        }
        _ => read_varint_u32(input),
    }
}

#[inline]
fn read_gaps(mut gaps: &[u8], end_number: u32, mut visit: impl FnMut(u32)) -> Option<()> {
    let mut next_number = 0u32;
    while !gaps.is_empty() {
        let number = next_number.checked_add(read_gap(&mut gaps)?).filter(|&number| number < end_number)?;
        visit(number);
        next_number = number + 1;
    }
    Some(())
}

/// Sets the bits that [`read_gaps`] would visit. It handles one byte at a time, so that no load waits for a length.
fn insert_gaps(gaps: &[u8], end_number: u32, words: &mut [u64]) -> Option<()> {
    let (mut number, mut shift) = (0u64, 0);
    for &byte in gaps {
        let is_last = u64::from(byte < 0x80);
        number += u64::from(byte & 0x7f) << shift;
        if number >= end_number.into() || shift >= u32::BITS {
            return None;
        }
        words[number as usize / 64] |= is_last << (number % 64);
        (number, shift) = (number + is_last, (shift + 7) * u32::from(byte >> 7));
    }
    (shift == 0).then_some(())
}

/// Scratch space for decoding one set at a time.
#[derive(Default)]
pub struct SetDecoder {
    numbers: Vec<u32>,
    bitmap: SampleSet,
}

impl SetDecoder {
    /// Decodes the set at the start of `input` as [`SampleSet::insert_encoded`] does.
    pub fn decode_set(&mut self, input: &mut &[u8], sample_count: u32) -> Option<Members<'_>> {
        let mut remainder = *input;
        if let [SPARSE_TAG, gaps @ ..] = read_byte_string(&mut remainder)? {
            *input = remainder;
            self.numbers.resize(self.numbers.len().max(gaps.len()), 0);
            let (numbers, mut count) = (&mut self.numbers[..], 0);
            read_gaps(gaps, sample_count, |number| {
                numbers[count] = number;
                count += 1;
            })?;
            return Some(Members::List(&numbers[..count]));
        }
        self.bitmap.clear();
        self.bitmap.insert_encoded(input, sample_count)?;
        Some(self.bitmap.as_members())
    }

    /// Does [`Self::decode_set`], and returns the number of its members that are in `mask`.
    #[inline(always)]
    pub(crate) fn count_set_in(&mut self, input: &mut &[u8], sample_count: u32, mask: &SampleSet) -> Option<u32> {
        let (mut remainder, mut count) = (*input, 0);
        let [SPARSE_TAG, gaps @ ..] = read_byte_string(&mut remainder)? else {
            return Some(self.decode_set(input, sample_count)?.count_in(mask));
        };
        *input = remainder;
        read_gaps(gaps, sample_count, |number| count += u32::from(mask.contains(number)))?;
        Some(count)
    }
}

/// Finds the members of encoded sets that are in a mask with few people. It numbers them by their *rank* in the mask.
pub(crate) struct SetFilter<'a> {
    mask: &'a SampleSet,
    sample_count: u32,
    /// For each word of `mask`, the rank of its first member.
    first_ranks: Vec<u32>,
    /// The indexes of the words of `mask` that are not 0.
    word_indexes: Vec<usize>,
    decoder: SetDecoder,
}

impl<'a> SetFilter<'a> {
    pub fn new(mask: &'a SampleSet, sample_count: u32) -> Self {
        let (mut first_ranks, mut word_indexes, mut rank) = (Vec::with_capacity(mask.0.len()), Vec::new(), 0);
        for (index, &word) in mask.0.iter().enumerate() {
            first_ranks.push(rank);
            if word != 0 {
                word_indexes.push(index);
                rank += word.count_ones();
            }
        }
        Self { mask, sample_count, first_ranks, word_indexes, decoder: SetDecoder::default() }
    }

    #[inline]
    pub fn find_rank(&self, number: u32) -> Option<u32> {
        let (index, bit) = (number as usize / 64, 1 << (number % 64));
        let word = self.mask.0.get(index).filter(|&word| word & bit != 0)?;
        Some(self.first_ranks[index] + (word & (bit - 1)).count_ones())
    }

    /// Appends the ascending ranks in the set at the start of `input`, and advances past it. Returns `None` if it is
    /// malformed.
    #[inline]
    pub fn append_ranks(&mut self, input: &mut &[u8], ranks: &mut Vec<u32>) -> Option<()> {
        let (mut set, start) = (*input, ranks.len());
        match read_byte_string(input)?.split_first()? {
            (&SPARSE_TAG, gaps) => read_gaps(gaps, self.sample_count, |number| {
                if self.mask.contains(number) {
                    ranks.push(number);
                }
            })?,
            (&DENSE_TAG, bitmap) => {
                let (words, []) = bitmap.as_chunks::<8>() else { return None };
                for &index in &self.word_indexes {
                    let word = words.get(index).map_or(0, |&word| u64::from_le_bytes(word));
                    for_each_set_bit(&[word & self.mask.0[index]], |bit| ranks.push(64 * index as u32 + bit));
                }
            }
            _ => self
                .decoder
                .decode_set(&mut set, self.sample_count)?
                .for_each_in(self.mask, |number| ranks.push(number)),
        }
        for number in &mut ranks[start..] {
            *number = self.find_rank(*number)?;
        }
        Some(())
    }
}

/// Appends what [`SampleSet::encode`] does for the ascending, distinct `numbers`.
pub fn encode_list(numbers: &[u32], output: &mut Vec<u8>) {
    let word_count = numbers.last().map_or(0, |&number| number as usize / 64 + 1);
    if !is_sparse(numbers.len(), word_count) {
        let mut set = SampleSet(vec![0; word_count]);
        set.insert_members(Members::List(numbers));
        return set.encode(output);
    }
    let (start, mut next_number) = (output.len(), 0);
    output.push(SPARSE_TAG);
    for &number in numbers {
        write_varint((number - next_number).into(), output);
        next_number = number + 1;
    }
    prefix_size(start, output);
}

/// Above one sample in 16, a bitmap has at most twice the size of the gaps and is far faster.
fn is_sparse(sample_count: usize, word_count: usize) -> bool {
    sample_count <= 4 * word_count
}

/// Turns `output[start..]` into a length-prefixed byte string.
fn prefix_size(start: usize, output: &mut Vec<u8>) {
    let size = output.len() - start;
    write_varint(size as u64, output);
    let prefix_size = output.len() - start - size;
    output[start..].rotate_right(prefix_size);
}

impl SampleSet {
    /// Appends a length-prefixed encoding: a tag, then a bitmap or the gaps between present or absent samples.
    pub fn encode(&self, output: &mut Vec<u8>) {
        let words = &self.0[..self.0.iter().rposition(|&word| word != 0).map_or(0, |index| index + 1)];
        let end_number = words.last().map_or(0, |word| 64 * words.len() as u32 - word.leading_zeros());
        let (start, sample_count) = (output.len(), count_set_bits(words));
        if is_sparse(sample_count as usize, words.len()) {
            output.push(SPARSE_TAG);
            write_gaps(words, u32::MAX, output);
        } else if end_number - sample_count <= end_number / 64 {
            output.push(COMPLEMENT_TAG);
            write_varint(end_number.into(), output);
            write_gaps(&words.iter().map(|word| !word).collect::<Vec<_>>(), end_number, output);
        } else {
            output.push(DENSE_TAG);
            output.extend(words.iter().flat_map(|word| word.to_le_bytes()));
        }
        prefix_size(start, output);
    }

    /// Inserts the set that [`Self::encode`] wrote at the start of `input`, and advances past it.
    ///
    /// Returns `None` if the encoding is malformed or holds a number of `sample_count` or more.
    #[must_use]
    pub fn insert_encoded(&mut self, input: &mut &[u8], sample_count: u32) -> Option<()> {
        match read_byte_string(input)?.split_first()? {
            (&SPARSE_TAG, gaps) if 64 * self.0.len() >= sample_count as usize => {
                insert_gaps(gaps, sample_count, &mut self.0)
            }
            (&SPARSE_TAG, gaps) => read_gaps(gaps, sample_count, |number| self.insert(number)),
            (&COMPLEMENT_TAG, mut gaps) => {
                let end_number = read_varint_u32(&mut gaps).filter(|number| (1..=sample_count).contains(number))?;
                let mut words = vec![u64::MAX; end_number.div_ceil(64) as usize];
                *words.last_mut()? >>= end_number.wrapping_neg() % 64;
                read_gaps(gaps, end_number, |number| words[number as usize / 64] &= !(1 << (number % 64)))?;
                self.insert_bitmap(&words, 0);
                Some(())
            }
            (&DENSE_TAG, bitmap) => {
                let (words @ [.., last_word], []) = bitmap.as_chunks::<8>() else { return None };
                if 64 * words.len() - u64::from_le_bytes(*last_word).leading_zeros() as usize > sample_count as usize {
                    return None;
                }
                let targets = self.reserve_words(words.len());
                targets.iter_mut().zip(words).for_each(|(target, word)| *target |= u64::from_le_bytes(*word));
                Some(())
            }
            _ => None,
        }
    }
}

impl Serialize for SampleSet {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::new();
        self.encode(&mut bytes);
        serializer.serialize_bytes(&bytes)
    }
}

impl<'de> Deserialize<'de> for SampleSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut set = Self::default();
        let outcome = set.insert_encoded(&mut &*Bytes::deserialize(deserializer)?, MAX_SAMPLE_COUNT);
        outcome.map(|()| set).ok_or_else(|| serde::de::Error::custom("the sample set is malformed"))
    }
}
