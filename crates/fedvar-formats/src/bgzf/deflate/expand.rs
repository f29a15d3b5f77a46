//! The second pass: writes the bytes that tokens stand for.

use std::hint::select_unpredictable;

use super::{Token, run_with_avx2};

/// A literal, or a match of at most this length that does not overlap its source, is one copy of this size.
const COPY_SIZE: usize = 64;
const VECTOR_SIZE: usize = 32;
/// A repeated word fills this many bytes, which cover the longest match.
const FILL_SIZE: usize = 9 * VECTOR_SIZE;
/// No token writes more bytes than this.
const MAX_WRITE_SIZE: usize = 5 * COPY_SIZE;
const LITERAL_COUNT: usize = 256;

/// Fills `output` exactly, or returns `None` if `tokens` have another size or a match starts before `output`.
pub fn expand_tokens(tokens: &[Token], output: &mut [u8]) -> Option<()> {
    let (mut position, tokens) = run_with_avx2(
        #[inline(always)]
        || expand_with_padding(tokens, output),
    )?;
    for token in tokens {
        if token.distance == Token::LITERAL_DISTANCE {
            *output.get_mut(position)? = token.value as u8;
            position += 1;
            continue;
        }
        let (start, end) = (position.checked_sub(token.distance.into())?, position + usize::from(token.value));
        let output = output.get_mut(..end)?;
        while position < end {
            let size = (position - start).min(end - position);
            output.copy_within(start..start + size, position);
            position += size;
        }
    }
    (position == output.len()).then_some(())
}

/// Expands tokens with writes of fixed sizes until `output` is nearly full. Returns the position and the other tokens.
#[inline(always)]
fn expand_with_padding<'a>(mut tokens: &'a [Token], output: &mut [u8]) -> Option<(usize, &'a [Token])> {
    let Some(end) = output.len().checked_sub(MAX_WRITE_SIZE + LITERAL_COUNT + COPY_SIZE) else {
        return Some((0, tokens));
    };
    // The end of `output` holds every byte value for now, so that a literal is a copy too and needs no branch.
    let (mut position, literal_start) = (0, end + MAX_WRITE_SIZE);
    output[literal_start..][..LITERAL_COUNT].iter_mut().enumerate().for_each(|(index, byte)| *byte = index as u8);
    while position < end
        && let Some(token) = tokens.split_off_first()
    {
        let (distance, value) = (usize::from(token.distance), usize::from(token.value));
        let is_literal = token.distance == Token::LITERAL_DISTANCE;
        let mut length = select_unpredictable(is_literal, 1, value);
        let source = select_unpredictable(is_literal, literal_start + value, position.wrapping_sub(distance));
        if source > output.len() - COPY_SIZE {
            return None;
        }
        if length <= COPY_SIZE.min(distance) {
            output.copy_within(source..source + COPY_SIZE, position);
        } else if matches!(distance, 1 | 2 | 4) {
            let mut word = repeat_pattern(*output[source..].first_chunk()?, distance);
            loop {
                output[position..][..FILL_SIZE].as_chunks_mut().0.fill(word.to_le_bytes());
                // The next match with this distance continues the pattern, so it need not be loaded again.
                let next = tokens.split_first().filter(|(next, _)| next.distance == token.distance);
                let Some((next, rest)) = next.filter(|_| position + length < end) else { break };
                (position, word) = (position + length, word.rotate_right(8 * length as u32));
                (length, tokens) = (next.value.into(), rest);
            }
        } else if length <= distance {
            for offset in (0..MAX_WRITE_SIZE).step_by(COPY_SIZE) {
                output.copy_within(source + offset..source + offset + COPY_SIZE, position + offset);
            }
        } else {
            // A copy of one vector makes at least `period` more bytes valid, and a multiple of a period is a period.
            let (mut period, mut target) = (distance, position);
            while target < position + length {
                output.copy_within(target - period..target - period + VECTOR_SIZE, target);
                target += period.min(VECTOR_SIZE);
                period <<= u32::from(period < VECTOR_SIZE);
            }
        }
        position += length;
    }
    Some((position, tokens))
}

/// Returns the little-endian word that repeats the first `period` of `bytes`. `period` is 1, 2 or 4.
#[inline(always)]
fn repeat_pattern(bytes: [u8; 4], period: usize) -> u32 {
    const MASKS_AND_FACTORS: [(u32, u32); 3] = [(0xff, 0x0101_0101), (0xffff, 0x0001_0001), (u32::MAX, 1)];
    let (mask, factor) = MASKS_AND_FACTORS[period / 2];
    (u32::from_le_bytes(bytes) & mask) * factor
}
