//! The first pass: finds the bit position of each token.
//!
//! One step handles 64 bits. It looks up the size of a token at every one of them, which gives a vector of jumps from
//! each position to the next token. Composing that vector with itself gives the jumps over 2, 4, 8 and 16 tokens, and
//! these list the tokens that follow the step's start. The next step waits for one permutation only.

use std::arch::x86_64::*;

use super::code::{EXCEPTION_SIZE, SUBTABLE_COUNT, SymbolKind};
use super::input::PaddedInput;
use super::lanes::*;
use super::{BATCH_TOKEN_COUNT, Codes, TOKEN_CAPACITY};
use crate::mask::hide_mask;

const STEP_BIT_COUNT: usize = 64;
/// One iteration lists at most 2 to this power of tokens.
const LEVEL_COUNT: usize = 4;
/// Jumps stay in the range of the indexes of a permutation of two vectors.
const MAX_JUMP: u8 = 127;
const _: () = assert!(BATCH_TOKEN_COUNT + (1 << LEVEL_COUNT) <= TOKEN_CAPACITY);

/// The tokens of one batch.
pub struct Boundaries {
    /// Modulo 2^16, which exceeds the bits of a batch.
    pub bit_positions: [u16; TOKEN_CAPACITY + WORD_COUNT],
    pub token_count: usize,
}

impl Boundaries {
    pub const fn new() -> Self {
        Self { bit_positions: [0; _], token_count: 0 }
    }

    /// Lists a batch of tokens from `bit_position` on, none of which has a reserved symbol, or returns `None`.
    ///
    /// Returns the position after them, and whether that is the end of the block.
    #[target_feature(enable = "avx512bw,avx512vbmi,gfni,bmi2,popcnt")]
    pub fn find_batch(
        &mut self,
        codes: &Codes,
        input: &PaddedInput<'_>,
        mut bit_position: usize,
    ) -> Option<(usize, bool)> {
        let mut is_block_end = false;
        self.token_count = 0;
        while self.token_count < BATCH_TOKEN_COUNT && !is_block_end {
            let is_exception;
            (bit_position, is_exception) = self.append_tokens(codes, input, bit_position);
            if is_exception {
                let (kind, size) = codes.lengths.measure_symbol(input.peek_bits(bit_position))?;
                bit_position += size;
                match kind {
                    SymbolKind::Literal => {}
                    SymbolKind::Match => {
                        bit_position += codes.distances.measure_symbol(input.peek_bits(bit_position))?.1
                    }
                    SymbolKind::EndOfBlock => (self.token_count, is_block_end) = (self.token_count - 1, true),
                }
            }
        }
        // The unused lanes of the last group repeat a position, so that they do not widen its range of bits.
        let last_position = self.bit_positions[self.token_count.saturating_sub(1)];
        store_vector(&mut self.bit_positions[self.token_count..], broadcast_word(last_position));
        Some((bit_position, is_block_end))
    }

    /// Appends tokens until the batch is full or the size of one is an exception.
    ///
    /// Returns the position of that exception, which is the last token, and true; or the next position and false.
    #[inline(never)]
    #[target_feature(enable = "avx512bw,avx512vbmi,bmi2,popcnt")]
    fn append_tokens(&mut self, codes: &Codes, input: &PaddedInput<'_>, bit_position: usize) -> (usize, bool) {
        // Each 8 lanes get the 64 bits from their first position on, rotated so that positions count modulo 64.
        let next_step_mask = hide_mask(0x7f3f_1f0f_0703_0100);
        let load_windows = |step: usize| {
            let words = input.peek_bytes(step * STEP_BIT_COUNT / 8).as_chunks().0;
            let broadcast = |index: usize| _mm512_set1_epi64(i64::from_le_bytes(words[index]));
            _mm512_mask_mov_epi8(broadcast(0), next_step_mask, broadcast(1))
        };
        let look_up_lengths = |step: usize| {
            let windows = load_windows(step);
            (windows, codes.lengths.look_up_sizes(windows, enumerate_bytes(0)))
        };
        let compute_jumps = |(windows, sizes)| {
            let ends = _mm512_add_epi8(sizes, enumerate_bytes(SUBTABLE_COUNT.wrapping_neg()));
            let distance_sizes = codes.distances.look_up_sizes(windows, ends);
            let ends = _mm512_mask_add_epi8(ends, _mm512_movepi8_mask(sizes), ends, distance_sizes);
            _mm512_min_epu8(ends, broadcast_byte(MAX_JUMP))
        };
        // A position after the step jumps to itself.
        let exits = enumerate_bytes(STEP_BIT_COUNT as u8);
        let compose_jumps = |jumps| {
            let mut levels = [jumps; LEVEL_COUNT + 1];
            for level in 0..LEVEL_COUNT {
                levels[level + 1] = _mm512_permutex2var_epi8(levels[level], levels[level], exits);
            }
            levels
        };
        // The lanes whose index has the bit of each level.
        let level_masks: [u64; LEVEL_COUNT] = [0xaaaa, 0xcccc, 0xf0f0, 0xff00].map(hide_mask);
        let (mut step, mut token_count) = (bit_position / STEP_BIT_COUNT, self.token_count);
        let mut start = broadcast_byte((bit_position % STEP_BIT_COUNT) as u8);
        // The stages work on four different steps, because one step is a chain of about 100 cycles.
        let mut levels = compose_jumps(compute_jumps(look_up_lengths(step)));
        let (mut jumps, mut lengths) = (compute_jumps(look_up_lengths(step + 1)), look_up_lengths(step + 2));
        loop {
            let mut offsets = _mm512_and_si512(start, broadcast_byte(STEP_BIT_COUNT as u8 - 1));
            for level in 0..LEVEL_COUNT {
                offsets = _mm512_mask2_permutex2var_epi8(levels[level], offsets, level_masks[level], exits);
            }
            start = _mm512_permutexvar_epi8(start, levels[LEVEL_COUNT]);
            let step_positions = broadcast_word((step * STEP_BIT_COUNT) as u16);
            let positions = _mm512_add_epi16(_mm512_cvtepu8_epi16(_mm512_castsi512_si256(offsets)), step_positions);
            store_vector(&mut self.bit_positions[token_count..], positions);
            let token_mask = _mm512_cmplt_epu8_mask(offsets, broadcast_byte(STEP_BIT_COUNT as u8)) as u16;
            token_count += token_mask.count_ones() as usize;
            let end = _mm512_cvtsi512_si32(start) as u8;
            if end >= EXCEPTION_SIZE || token_count >= BATCH_TOKEN_COUNT {
                self.token_count = token_count;
                let last_offset = usize::from(self.bit_positions[token_count - 1]) % STEP_BIT_COUNT;
                let is_exception = end >= EXCEPTION_SIZE;
                return (step * STEP_BIT_COUNT + if is_exception { last_offset } else { end.into() }, is_exception);
            }
            // A step with more than 16 tokens is repeated.
            if usize::from(end) >= STEP_BIT_COUNT {
                (levels, jumps, lengths) = (compose_jumps(jumps), compute_jumps(lengths), look_up_lengths(step + 3));
                step += 1;
            }
        }
    }
}
