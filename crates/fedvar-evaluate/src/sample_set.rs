//! Sets of a dataset's samples.

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use fedvar_genome::varint::{read_byte_string, read_varint_u32, write_varint};

/// Bounds the bitmap that decoding allocates to 8 MiB.
pub const MAX_SAMPLE_COUNT: u32 = 1 << 26;

const SPARSE_TAG: u8 = 0;
const DENSE_TAG: u8 = 1;
/// One more than the last sample, then the gaps between the absent samples below it.
const COMPLEMENT_TAG: u8 = 2;

/// The number of a person in a dataset. A dataset never reuses one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PersonNumber(pub u32);

/// A bitmap over dataset sample numbers. It stays in memory and is never written to disk or logs.
#[derive(Clone, Default)]
pub struct SampleSet(Vec<u64>);

/// Calls `visit` with the index of each set bit of `words`, in ascending order.
#[inline]
pub fn for_each_set_bit(words: &[u64], mut visit: impl FnMut(u32)) {
    for (word_index, &word) in words.iter().enumerate() {
        let mut word = word;
        while word != 0 {
            visit(word_index as u32 * 64 + word.trailing_zeros());
            word &= word - 1;
        }
    }
}

/// Returns the number of set bits of `words`.
pub fn count_set_bits(words: &[u64]) -> u32 {
    #[inline(always)]
    fn count_portably(words: &[u64]) -> u32 {
        words.iter().map(|word| word.count_ones()).sum()
    }
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("popcnt") {
        #[target_feature(enable = "popcnt")]
        fn count_natively(words: &[u64]) -> u32 {
            count_portably(words)
        }
        // SAFETY: the CPU supports POPCNT.
        return unsafe { count_natively(words) };
    }
    count_portably(words)
}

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

#[inline]
fn read_gaps(mut gaps: &[u8], end_number: u32, mut visit: impl FnMut(u32)) -> Option<()> {
    let mut next_number = 0u32;
    while !gaps.is_empty() {
        let number = next_number.checked_add(read_varint_u32(&mut gaps)?).filter(|&number| number < end_number)?;
        visit(number);
        next_number = number + 1;
    }
    Some(())
}

/// A borrowed set of sample numbers or sample columns.
#[derive(Clone, Copy)]
pub enum Members<'a> {
    List(&'a [u32]),
    Bitmap(&'a [u64]),
}

impl Members<'_> {
    #[inline]
    pub fn for_each(self, visit: impl FnMut(u32)) {
        match self {
            Self::List(numbers) => numbers.iter().copied().for_each(visit),
            Self::Bitmap(words) => for_each_set_bit(words, visit),
        }
    }

    /// Returns the number of members that are in `mask`.
    pub fn count_in(self, mask: &SampleSet) -> u32 {
        match self {
            Self::List(numbers) => numbers.iter().filter(|&&number| mask.contains(number)).count() as u32,
            Self::Bitmap(words) => words.iter().zip(&mask.0).map(|(word, mask)| (word & mask).count_ones()).sum(),
        }
    }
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
            self.numbers.clear();
            read_gaps(gaps, sample_count, |number| self.numbers.push(number))?;
            return Some(Members::List(&self.numbers));
        }
        self.bitmap.clear();
        self.bitmap.insert_encoded(input, sample_count)?;
        Some(self.bitmap.as_members())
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
    #[inline]
    pub fn contains(&self, sample_number: u32) -> bool {
        self.0.get(sample_number as usize / 64).is_some_and(|word| word >> (sample_number % 64) & 1 == 1)
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|&word| word == 0)
    }

    pub fn as_members(&self) -> Members<'_> {
        Members::Bitmap(&self.0)
    }

    #[inline]
    pub fn insert_members(&mut self, members: Members<'_>) {
        match members {
            Members::List(numbers) => numbers.iter().for_each(|&number| self.insert(number)),
            Members::Bitmap(words) => self.insert_bitmap(words, 0),
        }
    }

    pub fn insert_range(&mut self, numbers: std::ops::Range<u32>) {
        let (words, mut start) = (self.reserve_words(numbers.end.div_ceil(64) as usize), numbers.start);
        while start < numbers.end {
            let bit_count = (64 - start % 64).min(numbers.end - start);
            words[start as usize / 64] |= u64::MAX >> (64 - bit_count) << (start % 64);
            start += bit_count;
        }
    }

    /// Returns the samples that are in both sets.
    pub fn intersect(&self, other: &Self) -> Self {
        Self(self.0.iter().zip(&other.0).map(|(word, other_word)| word & other_word).collect())
    }

    #[inline]
    pub fn insert(&mut self, sample_number: u32) {
        let word_index = sample_number as usize / 64;
        self.reserve_words(word_index + 1)[word_index] |= 1 << (sample_number % 64);
    }

    pub fn insert_all(&mut self, other: &Self) {
        self.insert_bitmap(&other.0, 0);
    }

    /// Inserts `first_number + n` for each set bit `n` of `words`.
    pub fn insert_bitmap(&mut self, words: &[u64], first_number: u32) {
        let (first_word, shift) = (first_number as usize / 64, first_number % 64);
        let targets = &mut self.reserve_words(first_word + words.len() + usize::from(shift > 0))[first_word..];
        targets.iter_mut().zip(words).for_each(|(target, word)| *target |= word << shift);
        if shift > 0 {
            targets[1..].iter_mut().zip(words).for_each(|(target, word)| *target |= word >> (64 - shift));
        }
    }

    pub fn count_samples(&self) -> u64 {
        count_set_bits(&self.0).into()
    }

    /// Returns the bitmap, in which sample `n` is bit `n % 64` of word `n / 64`.
    pub fn as_words(&self) -> &[u64] {
        &self.0
    }

    /// Removes every sample and keeps the allocation.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    pub fn remove(&mut self, sample_number: u32) {
        if let Some(word) = self.0.get_mut(sample_number as usize / 64) {
            *word &= !(1 << (sample_number % 64));
        }
    }

    /// Removes the samples of `other`.
    pub fn remove_all(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, other_word)| *word &= !other_word);
    }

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

    #[inline]
    fn reserve_words(&mut self, word_count: usize) -> &mut [u64] {
        if word_count > self.0.len() {
            self.0.resize(word_count, 0);
        }
        &mut self.0
    }
}

impl FromIterator<u32> for SampleSet {
    fn from_iter<I: IntoIterator<Item = u32>>(sample_numbers: I) -> Self {
        let mut set = Self::default();
        sample_numbers.into_iter().for_each(|sample_number| set.insert(sample_number));
        set
    }
}

impl PartialEq for SampleSet {
    fn eq(&self, other: &Self) -> bool {
        let get_word = |set: &Self, index| set.0.get(index).copied().unwrap_or(0u64);
        (0..self.0.len().max(other.0.len())).all(|index| get_word(self, index) == get_word(other, index))
    }
}

impl Eq for SampleSet {}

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

impl std::fmt::Debug for SampleSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SampleSet({} samples)", self.count_samples())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn encoding_preserves_sparse_and_dense_sets() {
        for (step, max_size) in [(1, 10), (7, 9_400), (17, 4_500), (200, 760), (100_000, 3)] {
            let set: SampleSet = (5..75_000).step_by(step).collect();
            let (mut bytes, mut decoded) = (Vec::new(), SampleSet::default());
            set.encode(&mut bytes);
            assert!(bytes.len() <= max_size, "step {step}: {} bytes", bytes.len());
            assert_eq!(decoded.insert_encoded(&mut &*bytes, 75_000), Some(()));
            assert_eq!(decoded, set);
            assert_eq!(decoded.insert_encoded(&mut &*bytes, 5), None);
        }
    }

    #[test]
    fn bitmap_is_shifted_across_word_boundaries() {
        let mut set = SampleSet::default();
        set.insert_bitmap(&[1 | 1 << 63, 2], 70);
        assert_eq!(set, [70, 133, 135].into_iter().collect());
    }
}
