//! Sets of a dataset's samples.

mod codec;

use serde::{Deserialize, Serialize};

pub(crate) use self::codec::SetFilter;
pub use self::codec::{SetDecoder, encode_list};

/// Bounds the bitmap that decoding allocates to 8 MiB.
pub const MAX_SAMPLE_COUNT: u32 = 1 << 26;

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

/// A borrowed set of sample numbers or sample columns.
#[derive(Clone, Copy, PartialEq, Eq)]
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

    /// Visits the members that are in `mask`.
    #[inline]
    pub fn for_each_in(self, mask: &SampleSet, mut visit: impl FnMut(u32)) {
        match self {
            Self::List(numbers) => numbers.iter().copied().filter(|&number| mask.contains(number)).for_each(visit),
            Self::Bitmap(words) => {
                for (word_index, (word, mask)) in (0..).zip(words.iter().zip(&mask.0)) {
                    for_each_set_bit(&[word & mask], |bit| visit(64 * word_index + bit));
                }
            }
        }
    }

    pub fn to_set(self) -> SampleSet {
        let mut set = SampleSet::default();
        set.insert_members(self);
        set
    }

    /// Returns the number of members that are in `mask`.
    pub fn count_in(self, mask: &SampleSet) -> u32 {
        match self {
            Self::List(numbers) => numbers.iter().filter(|&&number| mask.contains(number)).count() as u32,
            Self::Bitmap(words) => words.iter().zip(&mask.0).map(|(word, mask)| (word & mask).count_ones()).sum(),
        }
    }
}

impl SampleSet {
    /// Returns an empty set that need not grow for numbers below `sample_count`.
    pub fn with_capacity(sample_count: u32) -> Self {
        Self(vec![0; sample_count.div_ceil(64) as usize])
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).fold(0, |union, (word, other_word)| union | word & other_word) != 0
    }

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
        let Some(last) = numbers.clone().next_back() else { return };
        let (first_mask, last_mask) = (u64::MAX << (numbers.start % 64), u64::MAX >> (63 - last % 64));
        match &mut self.reserve_words(last as usize / 64 + 1)[numbers.start as usize / 64..=last as usize / 64] {
            [] => {}
            [word] => *word |= first_mask & last_mask,
            [first_word, words @ .., last_word] => {
                *first_word |= first_mask;
                words.fill(u64::MAX);
                *last_word |= last_mask;
            }
        }
    }

    /// Returns the samples that are in both sets.
    pub fn intersect(&self, other: &Self) -> Self {
        let words = self.0.iter().zip(&other.0).map(|(word, other_word)| word & other_word);
        // Most of many groups have no carrier, and their sets must use no memory.
        let word_count = words.clone().rposition(|word| word != 0).map_or(0, |index| index + 1);
        Self(words.take(word_count).collect())
    }

    #[inline]
    pub fn insert(&mut self, sample_number: u32) {
        let word_index = sample_number as usize / 64;
        self.reserve_words(word_index + 1)[word_index] |= 1 << (sample_number % 64);
    }

    /// Inserts or removes `sample_number` without a branch on which.
    #[inline]
    pub fn set_member(&mut self, sample_number: u32, is_member: bool) {
        let (word_index, shift) = (sample_number as usize / 64, sample_number % 64);
        let word = &mut self.reserve_words(word_index + 1)[word_index];
        *word = *word & !(1 << shift) | u64::from(is_member) << shift;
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

    #[inline]
    pub fn remove(&mut self, sample_number: u32) {
        if let Some(word) = self.0.get_mut(sample_number as usize / 64) {
            *word &= !(1 << (sample_number % 64));
        }
    }

    /// Removes the samples that are in both sets from both, and returns them.
    pub fn take_shared(&mut self, other: &mut Self) -> Self {
        let shared = self.intersect(other);
        self.remove_all(&shared);
        other.remove_all(&shared);
        shared
    }

    /// Removes the samples of `other`.
    pub fn remove_members(&mut self, members: Members<'_>) {
        match members {
            Members::List(numbers) => numbers.iter().for_each(|&number| self.remove(number)),
            Members::Bitmap(words) => self.0.iter_mut().zip(words).for_each(|(word, other_word)| *word &= !other_word),
        }
    }

    pub fn remove_all(&mut self, other: &Self) {
        self.remove_members(other.as_members());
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
            let mut preallocated = SampleSet::with_capacity(75_000);
            assert_eq!((preallocated.insert_encoded(&mut &*bytes, 75_000), &preallocated), (Some(()), &set));
            assert_eq!(preallocated.insert_encoded(&mut &[2, 0, 0x81][..], 75_000), None);
        }
    }

    #[test]
    fn bitmap_is_shifted_across_word_boundaries() {
        let mut set = SampleSet::default();
        set.insert_bitmap(&[1 | 1 << 63, 2], 70);
        assert_eq!(set, [70, 133, 135].into_iter().collect());
    }
}
