//! The counts of one dataset's row, minus its baseline.
//!
//! Usual counts are *packed* into the lanes of one word. Packing is linear, so a worker multiplies the word of one
//! person by the size of each class, and a merge adds lanes (journal/region-cost.md). Other counts are a mask of the
//! fields that differ from what the others predict, and those differences.

use fedvar_genome::varint::{read_varint, write_varint};

use crate::counts::{FIELD_COUNT, VariantCounts};
use crate::key::{decode_zigzag, encode_zigzag};

const LANE_COUNT: usize = 6;
const LANE_WIDTH: u32 = 7;
const LANE_MASK: u64 = (1 << LANE_WIDTH) - 1;
/// Without it, the quality of every carrier is unknown.
const HAS_KNOWN_QUALITIES: u64 = 1 << (LANE_COUNT as u32 * LANE_WIDTH);
/// The called people are in the highest bits.
const CALLED_SHIFT: u32 = HAS_KNOWN_QUALITIES.ilog2() + 1;
/// Packed counts have fewer called people.
const CALLED_LIMIT: u64 = u64::MAX >> CALLED_SHIFT;

/// The word of counts that are not packed. Its lowest bits are free for an index.
const UNPACKED_MARKER: u64 = CALLED_LIMIT << CALLED_SHIFT;

/// A word that holds the counts of a row, or marks them as stored elsewhere.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CountsWord(pub u64);

impl CountsWord {
    /// Returns `None` unless the word unpacks to `counts`.
    pub fn pack(counts: &VariantCounts) -> Option<Self> {
        let single_allele_count = counts.called_sample_count.wrapping_mul(2).wrapping_sub(counts.allele_number);
        let lanes = [
            counts.carrier_count,
            counts.homozygous_count,
            single_allele_count,
            counts.missing_sample_count.wrapping_neg(),
            counts.filtered_carrier_count,
            counts.low_quality_carrier_count,
        ];
        let lanes = lanes.iter().rev().fold(0, |word, &lane| word << LANE_WIDTH | lane as u64 & LANE_MASK);
        let quality_flag = if counts.unknown_quality_carrier_count == 0 { HAS_KNOWN_QUALITIES } else { 0 };
        let word = Self(lanes | quality_flag | (counts.called_sample_count as u64) << CALLED_SHIFT);
        (word.is_packed() && word.unpack() == *counts).then_some(word)
    }

    /// Returns the word of counts that are at `index` of some list.
    pub fn from_index(index: u32) -> Self {
        Self(UNPACKED_MARKER | u64::from(index))
    }

    #[inline(always)]
    pub fn is_packed(self) -> bool {
        self.0 < UNPACKED_MARKER
    }

    /// The inverse of [`Self::from_index`].
    pub fn get_index(self) -> usize {
        self.0 as u32 as usize
    }

    #[inline(always)]
    fn get_lane(self, index: usize) -> i32 {
        (self.0 >> (index as u32 * LANE_WIDTH) & LANE_MASK) as i32
    }

    #[inline(always)]
    pub fn get_carrier_count(self) -> i32 {
        self.get_lane(0)
    }

    #[inline(always)]
    pub fn get_allele_count(self) -> i32 {
        self.get_lane(0) + self.get_lane(1)
    }

    #[inline]
    pub fn unpack(self) -> VariantCounts {
        let mut sums = LaneSums::default();
        sums.add_word(self);
        sums.to_counts()
    }
}

/// The sum of packed words: their lanes, the carriers of unknown quality, and the called people.
#[derive(Clone, Copy, Default)]
pub(crate) struct LaneSums([i32; LANE_COUNT + 2]);

impl LaneSums {
    #[inline(always)]
    pub fn add_word(&mut self, word: CountsWord) {
        let [lanes @ .., unknown_quality_count, called_count] = &mut self.0;
        for (index, sum) in lanes.iter_mut().enumerate() {
            *sum = sum.wrapping_add(word.get_lane(index));
        }
        let has_unknown_qualities = i32::from(word.0 & HAS_KNOWN_QUALITIES == 0);
        *unknown_quality_count = unknown_quality_count.wrapping_add(word.get_carrier_count() * has_unknown_qualities);
        *called_count = called_count.wrapping_add((word.0 >> CALLED_SHIFT) as i32);
    }

    #[inline(always)]
    pub fn to_counts(self) -> VariantCounts {
        let [
            carrier_count,
            homozygous_count,
            single_allele_count,
            formerly_missing_count,
            filtered_carrier_count,
            low_quality_carrier_count,
            unknown_quality_carrier_count,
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
}

/// What one person of a class adds to a [`WordSum`].
#[derive(Clone, Copy, Default)]
pub(crate) struct WordFactor {
    /// Without [`HAS_KNOWN_QUALITIES`].
    word: u64,
    /// A sum of weights below [`CALLED_LIMIT`] shows that no lane has overflowed.
    weight: u32,
    /// Bit 0 is set for carriers of unknown quality, and bit 1 for the other carriers.
    quality_kinds: u8,
}

impl WordFactor {
    pub fn new(counts: &VariantCounts) -> Self {
        const LANE_WEIGHT: u32 = (CALLED_LIMIT >> LANE_WIDTH) as u32 + 1;
        let Some(word) = CountsWord::pack(counts) else {
            return Self { weight: CALLED_LIMIT as u32, ..Self::default() };
        };
        let max_lane = (0..LANE_COUNT).map(|index| word.get_lane(index)).max().unwrap_or(0);
        Self {
            word: word.0 & !HAS_KNOWN_QUALITIES,
            weight: max_lane as u32 * LANE_WEIGHT + counts.called_sample_count as u32,
            quality_kinds: u8::from(counts.carrier_count > 0) << u8::from(word.0 & HAS_KNOWN_QUALITIES != 0),
        }
    }
}

/// Adds the classes of one row.
#[derive(Clone, Copy, Default)]
pub(crate) struct WordSum {
    word: u64,
    weight: u64,
    quality_kinds: u8,
}

impl WordSum {
    #[inline(always)]
    pub fn add_people(&mut self, factor: WordFactor, person_count: u32) {
        self.word = self.word.wrapping_add(factor.word.wrapping_mul(person_count.into()));
        self.weight = self.weight.saturating_add(u64::from(factor.weight) * u64::from(person_count));
        self.quality_kinds |= factor.quality_kinds;
    }

    /// Returns `None` if the counts may not fit a word.
    #[inline(always)]
    pub fn finish(self) -> Option<CountsWord> {
        let quality_flag = if self.quality_kinds & 1 == 0 { HAS_KNOWN_QUALITIES } else { 0 };
        (self.weight < CALLED_LIMIT && self.quality_kinds != 3).then_some(CountsWord(self.word | quality_flag))
    }
}

/// The counts of a row in either form.
#[derive(Clone, Copy, Debug)]
pub(crate) enum RowCounts<'a> {
    Packed(CountsWord),
    Other(&'a VariantCounts),
}

impl RowCounts<'_> {
    #[inline(always)]
    pub fn exists(self) -> bool {
        match self {
            Self::Packed(word) => word.get_carrier_count() > 0,
            Self::Other(counts) => counts.exists(),
        }
    }

    #[inline]
    pub fn to_counts(self) -> VariantCounts {
        match self {
            Self::Packed(word) => word.unpack(),
            Self::Other(counts) => *counts,
        }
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

    fn list_person_counts() -> [VariantCounts; 5] {
        let create_counts = |lanes| LaneSums(lanes).to_counts();
        [
            create_counts([0, 0, 0, 0, 0, 0, 0, 1]),
            create_counts([1, 0, 0, 0, 1, 0, 1, 1]),
            create_counts([1, 1, 0, 0, 0, 1, 0, 1]),
            create_counts([0, 0, 1, 1, 0, 0, 0, 1]),
            VariantCounts { hemizygous_count: 1, ..create_counts([1, 0, 1, 0, 0, 0, 1, 1]) },
        ]
    }

    #[test]
    fn counts_at_the_limits_of_the_packed_form_are_preserved() {
        let largest_word = CountsWord(UNPACKED_MARKER - 1 - HAS_KNOWN_QUALITIES);
        assert_eq!(CountsWord::pack(&largest_word.unpack()), Some(largest_word));
        for (counts, change) in [(largest_word.unpack(), 1), (largest_word.unpack(), -1), (Default::default(), -1)] {
            for index in 0..FIELD_COUNT {
                let (mut fields, mut bytes) = (counts.to_array(), Vec::new());
                fields[index] += change;
                let counts = VariantCounts::from_array(fields);
                assert!(CountsWord::pack(&counts).is_none_or(|word| word.unpack() == counts));
                encode_counts(counts, &mut bytes);
                assert_eq!(decode_counts(&mut &bytes[..]), Some(counts));
                assert_eq!(decode_counts(&mut &bytes[..bytes.len() - 1]), None);
            }
        }
    }

    #[test]
    fn sum_of_factors_is_exact_or_declines() {
        const PERSON_COUNTS: [u32; 8] = [0, 1, 63, 64, 127, 128, CALLED_LIMIT as u32 - 1, CALLED_LIMIT as u32];
        let (classes, mut packed_count) = (list_person_counts(), 0);
        for code in 0..PERSON_COUNTS.len().pow(classes.len() as u32) {
            let (mut sum, mut expected) = (WordSum::default(), VariantCounts::default());
            for (index, counts) in classes.iter().enumerate() {
                let person_count = PERSON_COUNTS[code >> (3 * index) & 7];
                if person_count > 0 {
                    sum.add_people(WordFactor::new(counts), person_count);
                    expected.add_multiple(counts, person_count as i32);
                }
            }
            if let Some(word) = sum.finish() {
                assert_eq!((word.unpack(), Some(word)), (expected, CountsWord::pack(&expected)));
                packed_count += 1;
            }
        }
        assert!(packed_count > 50, "{packed_count} sums were packed");
    }
}
