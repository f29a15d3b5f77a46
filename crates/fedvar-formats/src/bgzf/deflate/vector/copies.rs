//! The third pass: writes each short match and each run of literals with one copy of a fixed size.

use std::arch::x86_64::*;

use super::lanes::*;
use super::tokens::Tokens;
use super::{LITERAL_OFFSET, Output, TOKEN_CAPACITY};
use crate::bgzf::MAX_BLOCK_SIZE;

/// A run of literals ends with its group, so it fits in one copy.
pub const COPY_SIZE: usize = WORD_COUNT;
/// The high word of the source of literals.
const LITERAL_TAG: u16 = (LITERAL_OFFSET >> 16) as u16;
/// The high word of the source of a match that exceeds [`COPY_SIZE`] or its distance. It fails the bounds check.
const LONG_MATCH_TAG: u16 = (size_of::<Output>() >> 16) as u16 + 1;

/// By distance: each index modulo the distance.
static PATTERN_INDEXES: [[u8; VECTOR_SIZE]; VECTOR_SIZE] = {
    let (mut table, mut index) = ([[0; _]; _], VECTOR_SIZE);
    while index < VECTOR_SIZE * VECTOR_SIZE {
        table[index / VECTOR_SIZE][index % VECTOR_SIZE] = (index % VECTOR_SIZE % (index / VECTOR_SIZE)) as u8;
        index += 1;
    }
    table
};

/// The offsets in the output of the copies of one batch.
pub struct Copies {
    sources: [u32; TOKEN_CAPACITY],
    /// The end of the last copy follows them, modulo 2^16.
    targets: [u16; TOKEN_CAPACITY + 1],
    copy_count: usize,
}

impl Copies {
    pub const fn new() -> Self {
        Self { sources: [0; _], targets: [0; _], copy_count: 0 }
    }

    /// Lists the copies of `tokens`, which follow `start` bytes of output, and returns their end.
    ///
    /// Returns `None` if a match starts before the output, or if the end exceeds [`MAX_BLOCK_SIZE`].
    #[inline(never)]
    #[target_feature(enable = "avx512bw,avx512vbmi2,popcnt")]
    pub fn assign(&mut self, tokens: &Tokens, start: usize) -> Option<usize> {
        let (mut copy_count, mut position, mut invalid_mask) = (0, start, 0);
        let mut literal_sources = enumerate_words(LITERAL_OFFSET as u16);
        for (group, literal_mask) in tokens.iter_groups() {
            let [lengths, distances, ends] = group.load_fields();
            let targets = _mm512_add_epi16(_mm512_sub_epi16(ends, lengths), broadcast_word(position as u16));
            invalid_mask |= _mm512_mask_cmpgt_epu16_mask(!literal_mask, distances, targets);
            let sources = _mm512_mask_sub_epi16(literal_sources, !literal_mask, targets, distances);
            let max_lengths = _mm512_min_epu16(distances, broadcast_word(COPY_SIZE as u16));
            let long_match_mask = _mm512_cmpgt_epu16_mask(lengths, max_lengths);
            let tags = _mm512_maskz_mov_epi16(long_match_mask, broadcast_word(LONG_MATCH_TAG));
            let tags = _mm512_mask_mov_epi16(tags, literal_mask, broadcast_word(LITERAL_TAG));
            // A literal continues the copy of a literal, and a match that of a long match with the same distance.
            let previous_distances = _mm512_permutexvar_epi16(enumerate_words(u16::MAX), distances);
            let candidate_mask = (long_match_mask & !literal_mask) << 1 & !literal_mask;
            let repeat_mask = _mm512_cmpeq_epi16_mask(distances, previous_distances) & candidate_mask;
            let copy_mask =
                _mm512_test_epi16_mask(lengths, lengths) & !(literal_mask & literal_mask << 1 | repeat_mask);
            let select_copies = |words| _mm512_maskz_compress_epi16(copy_mask, words);
            let (sources, tags) = (select_copies(sources), select_copies(tags));
            for first_index in [0, WORD_COUNT / 2] {
                // Even lanes select a source, and odd lanes its tag.
                let lanes = enumerate_words(2 * first_index as u16);
                let indexes = _mm512_or_si512(_mm512_srli_epi16::<1>(lanes), _mm512_slli_epi16::<5>(lanes));
                let tagged_sources = _mm512_permutex2var_epi16(sources, indexes, tags);
                store_vector(&mut self.sources[copy_count + first_index..], tagged_sources);
            }
            store_vector(&mut self.targets[copy_count..], select_copies(targets));
            copy_count += copy_mask.count_ones() as usize;
            position += usize::from(group.ends[WORD_COUNT - 1]);
            literal_sources = _mm512_add_epi16(literal_sources, broadcast_word(WORD_COUNT as u16));
        }
        (self.targets[copy_count], self.copy_count) = (position as u16, copy_count);
        (position <= MAX_BLOCK_SIZE && invalid_mask == 0).then_some(position)
    }

    /// Writes the copies in order, so that each one overwrites the excess of those before it.
    #[inline(never)]
    #[target_feature(enable = "avx512bw,avx512vbmi")]
    pub fn write_output(&self, output: &mut Output) {
        let (sources, targets) = (&self.sources[..self.copy_count], &self.targets[..self.copy_count + 1]);
        for index in 0..self.copy_count {
            let (source, target) = (sources[index] as usize, usize::from(targets[index]));
            if source <= output.len() - COPY_SIZE {
                output.copy_within(source..source + COPY_SIZE, target);
            } else {
                std::hint::cold_path();
                let end = target + usize::from(targets[index + 1].wrapping_sub(targets[index]));
                write_long_match(output, usize::from(source as u16), target, end);
            }
        }
    }
}

#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi")]
fn write_long_match(output: &mut Output, source: usize, mut target: usize, end: usize) {
    let distance = target - source;
    if matches!(distance, 1 | 2 | 4) {
        // Runs of equal calls are most of a file with only GT. A store that crosses a cache line takes twice as long.
        let word = u32::from_le_bytes(std::array::from_fn(|index| output[source + (index & (distance - 1))]));
        let repeat_from = |offset: usize| _mm512_set1_epi32(word.rotate_right(8 * offset as u32) as i32);
        store_vector(&mut output[target..], repeat_from(0));
        let offset = VECTOR_SIZE - output[target..].as_ptr().addr() % VECTOR_SIZE;
        let (pattern, size) =
            (repeat_from(offset), (end - target).saturating_sub(offset).next_multiple_of(VECTOR_SIZE));
        for vector in output[target + offset..][..size].as_chunks_mut::<VECTOR_SIZE>().0 {
            store_vector(vector, pattern);
        }
    } else if let Some(indexes) = PATTERN_INDEXES.get(distance) {
        let pattern = _mm512_permutexvar_epi8(load_vector(indexes), load_vector(&output[source..]));
        // The largest multiple of `distance` below the vector size.
        let step = VECTOR_SIZE - 1 - usize::from(indexes[VECTOR_SIZE - 1]);
        while target < end {
            store_vector(&mut output[target..], pattern);
            target += step;
        }
    } else {
        while target < end {
            output.copy_within(target - distance..target - distance + VECTOR_SIZE, target);
            target += VECTOR_SIZE;
        }
    }
}
