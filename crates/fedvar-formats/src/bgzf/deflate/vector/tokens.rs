//! The second pass: decodes the values of 32 tokens at a time.
//!
//! Its stages are separate loops, because the CPU overlaps more iterations of short dependency chains.

use std::arch::x86_64::*;

use super::boundaries::Boundaries;
use super::input::PaddedInput;
use super::lanes::*;
use super::{Codes, TOKEN_CAPACITY};

type Words = [u16; WORD_COUNT];

/// The most bits between two tokens for which 128 bytes hold four words from the start of each.
const MAX_GROUP_BIT_COUNT: u16 = 60 * 16;

/// The values of 32 consecutive tokens. Lanes after the last token are literals of length 0.
#[derive(Clone, Copy)]
#[repr(C, align(64))]
pub struct TokenGroup {
    /// 1 for a literal.
    pub lengths: Words,
    /// Arbitrary for a literal.
    pub distances: Words,
    /// The sum of the lengths in the group, up to and including each token.
    pub ends: Words,
}

pub struct Tokens {
    /// Until a stage writes a field, the fields hold the input bits that are not decoded yet.
    groups: [TokenGroup; TOKEN_CAPACITY / WORD_COUNT],
    literal_masks: [u32; TOKEN_CAPACITY / WORD_COUNT],
    group_count: usize,
}

impl Tokens {
    pub const fn new() -> Self {
        let group = TokenGroup { lengths: [0; _], distances: [0; _], ends: [0; _] };
        Self { groups: [group; _], literal_masks: [0; _], group_count: 0 }
    }

    /// Returns each group with the mask of its literals.
    pub fn iter_groups(&self) -> impl Iterator<Item = (&TokenGroup, u32)> {
        self.groups[..self.group_count].iter().zip(self.literal_masks.iter().copied())
    }

    /// Decodes the batch that starts at `start_position`, and stores each literal at its token's index in `literals`.
    #[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,gfni,bmi2")]
    pub fn decode_batch(
        &mut self,
        codes: &Codes,
        input: &PaddedInput<'_>,
        start_position: usize,
        boundaries: &Boundaries,
        literals: &mut [u8],
    ) {
        self.group_count = boundaries.token_count.div_ceil(WORD_COUNT);
        self.load_bits(input, start_position, boundaries);
        self.decode_lengths(codes, literals);
        let (index, used_count) = (boundaries.token_count / WORD_COUNT, boundaries.token_count % WORD_COUNT);
        if used_count > 0 {
            self.literal_masks[index] |= u32::MAX << used_count;
            let lengths = _mm512_maskz_mov_epi16(!(u32::MAX << used_count), load_vector(&self.groups[index].lengths));
            store_vector(&mut self.groups[index].lengths, lengths);
        }
        self.decode_distances(codes);
    }

    /// Stores the 48 bits that start each token.
    #[inline(never)]
    #[target_feature(enable = "avx512bw,avx512vbmi2")]
    fn load_bits(&mut self, input: &PaddedInput<'_>, start_position: usize, boundaries: &Boundaries) {
        let groups = &mut self.groups[..self.group_count];
        for (group, positions) in groups.iter_mut().zip(boundaries.bit_positions.as_chunks::<WORD_COUNT>().0) {
            let load_bits_from = |first_position: u16| {
                let batch_offset = first_position.wrapping_sub(start_position as u16);
                let word_index = (start_position + usize::from(batch_offset)) / 16;
                let bytes = input.peek_bytes(2 * word_index);
                let offsets = _mm512_sub_epi16(load_vector(positions), broadcast_word((16 * word_index) as u16));
                let load_words = |index: u16| {
                    let indexes = _mm512_add_epi16(_mm512_srli_epi16::<4>(offsets), broadcast_word(index));
                    _mm512_permutex2var_epi16(load_vector(bytes), indexes, load_vector(&bytes[VECTOR_SIZE..]))
                };
                let words = [load_words(0), load_words(1), load_words(2), load_words(3)];
                let align_words = |index: usize| _mm512_shrdv_epi16(words[index], words[index + 1], offsets);
                [align_words(0), align_words(1), align_words(2)]
            };
            let mut bits = load_bits_from(positions[0]);
            // 16 tokens always fit.
            if positions[WORD_COUNT - 1].wrapping_sub(positions[0]) > MAX_GROUP_BIT_COUNT {
                for (bits, last_bits) in bits.iter_mut().zip(load_bits_from(positions[WORD_COUNT / 2])) {
                    *bits = _mm512_mask_mov_epi16(*bits, u32::MAX << (WORD_COUNT / 2), last_bits);
                }
            }
            group.store_fields(bits);
        }
    }

    /// Decodes the literals and lengths, and keeps the 28 bits that follow each length.
    #[inline(never)]
    #[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,gfni")]
    fn decode_lengths(&mut self, codes: &Codes, literals: &mut [u8]) {
        let groups = self.groups[..self.group_count].iter_mut().zip(&mut self.literal_masks);
        for ((group, literal_mask), literals) in groups.zip(literals.as_chunks_mut().0) {
            let bits = group.load_fields();
            let symbols = codes.lengths.decode_symbols(bits[0]);
            *literal_mask = symbols.literal_mask;
            *literals = narrow_words(codes.lengths.look_up_literals(symbols.ranks));
            let bits = discard_bits(bits, symbols.code_lengths);
            let (lengths, extra_bit_counts) = codes.lengths.decode_values(symbols.ranks, bits[0]);
            let bits = discard_bits(bits, extra_bit_counts);
            group.store_fields([
                _mm512_mask_mov_epi16(lengths, symbols.literal_mask, broadcast_word(1)),
                bits[0],
                bits[1],
            ]);
        }
    }

    /// Decodes the distances, and sums the lengths.
    #[inline(never)]
    #[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,gfni")]
    fn decode_distances(&mut self, codes: &Codes) {
        for group in &mut self.groups[..self.group_count] {
            let [mut ends, low_bits, high_bits] = group.load_fields();
            let symbols = codes.distances.decode_symbols(low_bits);
            let extra_bits = _mm512_shrdv_epi16(low_bits, high_bits, symbols.code_lengths);
            store_vector(&mut group.distances, codes.distances.decode_values(symbols.ranks, extra_bits).0);
            for step in [1, 2, 4, 8, 16] {
                let indexes = enumerate_words(u16::wrapping_neg(step));
                ends = _mm512_add_epi16(ends, _mm512_maskz_permutexvar_epi16(u32::MAX << step, indexes, ends));
            }
            store_vector(&mut group.ends, ends);
        }
    }
}

impl TokenGroup {
    /// Returns the fields in the order of their declaration.
    #[inline]
    #[target_feature(enable = "avx512f")]
    pub fn load_fields(&self) -> [__m512i; 3] {
        [load_vector(&self.lengths), load_vector(&self.distances), load_vector(&self.ends)]
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn store_fields(&mut self, fields: [__m512i; 3]) {
        store_vector(&mut self.lengths, fields[0]);
        store_vector(&mut self.distances, fields[1]);
        store_vector(&mut self.ends, fields[2]);
    }
}

/// Shifts each value of three words, the lowest first, right by its `bit_counts` of at most 15.
#[inline]
#[target_feature(enable = "avx512bw,avx512vbmi2")]
fn discard_bits([low, middle, high]: [__m512i; 3], bit_counts: __m512i) -> [__m512i; 3] {
    let shift = |low, high| _mm512_shrdv_epi16(low, high, bit_counts);
    [shift(low, middle), shift(middle, high), shift(high, high)]
}
