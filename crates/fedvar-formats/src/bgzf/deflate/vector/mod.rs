//! A DEFLATE decoder for CPUs with AVX-512 and VBMI2.
//!
//! It decodes one payload in batches of about 1,000 tokens, in three passes: [`boundaries`], [`tokens`] and
//! [`copies`]. No pass has a branch on whether a token is a literal, and every table lookup is a permutation.

mod boundaries;
mod code;
mod copies;
mod input;
mod lanes;
#[cfg(test)]
mod tests;
mod tokens;

use self::boundaries::Boundaries;
use self::code::VectorCode;
use self::copies::{COPY_SIZE, Copies};
use self::input::PaddedInput;
use self::lanes::{VECTOR_SIZE, WORD_COUNT};
use self::tokens::Tokens;
use super::huffman::{CodeLengths, END_OF_BLOCK};
use crate::bgzf::{MAX_BLOCK_SIZE, PADDED_BLOCK_SIZE};
use crate::byte_reader::ByteReader;

/// A batch ends with the step that reaches this number of tokens. Its arrays then take 15 kB of the L1 cache.
const BATCH_TOKEN_COUNT: usize = 1024;
const TOKEN_CAPACITY: usize = BATCH_TOKEN_COUNT + WORD_COUNT;
/// The literals of a batch are stored here in the output, after the excess of the last copy.
const LITERAL_OFFSET: usize = MAX_BLOCK_SIZE + VECTOR_SIZE;
const _: () = assert!(LITERAL_OFFSET + TOKEN_CAPACITY + COPY_SIZE <= PADDED_BLOCK_SIZE);

type Output = [u8; PADDED_BLOCK_SIZE];

struct Codes {
    /// With the literals and the end of the block.
    lengths: VectorCode<END_OF_BLOCK>,
    distances: VectorCode<0>,
}

/// Exists only on a CPU that has the features of its methods.
pub struct VectorDecoder {
    codes: Codes,
    boundaries: Boundaries,
    tokens: Tokens,
    copies: Copies,
}

impl VectorDecoder {
    /// Returns `None` if the CPU lacks a feature.
    pub fn create_if_supported() -> Option<Box<Self>> {
        let is_supported = is_x86_feature_detected!("avx512f")
            && is_x86_feature_detected!("avx512bw")
            && is_x86_feature_detected!("avx512vbmi")
            && is_x86_feature_detected!("avx512vbmi2")
            && is_x86_feature_detected!("gfni")
            && is_x86_feature_detected!("bmi1")
            && is_x86_feature_detected!("bmi2")
            && is_x86_feature_detected!("popcnt");
        is_supported.then(|| {
            let codes = Codes { lengths: VectorCode::new(), distances: VectorCode::new() };
            Box::new(Self { codes, boundaries: Boundaries::new(), tokens: Tokens::new(), copies: Copies::new() })
        })
    }

    /// Decodes `payload` to the start of `output` and returns the decoded size. The rest of `output` is overwritten.
    ///
    /// Returns `None` if the payload is invalid, has an incomplete code, or decodes to more than 65536 bytes.
    pub fn inflate_payload(&mut self, payload: &[u8], output: &mut Output) -> Option<usize> {
        // SAFETY: `create_if_supported` has detected the features.
        unsafe { self.decode_blocks(payload, output) }
    }

    #[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,gfni,bmi1,bmi2,popcnt")]
    fn decode_blocks(&mut self, payload: &[u8], output: &mut Output) -> Option<usize> {
        let (input, mut bit_position, mut output_size) = (PaddedInput::new(payload), 0, 0);
        loop {
            let header = input.peek_bits(bit_position);
            let (is_last_block, is_compressed) = (header & 1 != 0, header & 0b110 != 0);
            (bit_position, output_size) = if is_compressed {
                self.decode_compressed_block(&input, bit_position + 1, output, output_size)?
            } else {
                copy_stored_block(payload, (bit_position + 3).div_ceil(8), output, output_size)?
            };
            if bit_position > 8 * payload.len() {
                return None;
            }
            if is_last_block {
                return Some(output_size);
            }
        }
    }

    /// Decodes the block whose type is at `bit_position`, and returns the position and the output size after it.
    ///
    /// The limit of the output size ends a block that continues past the payload, since every token writes a byte.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,gfni,bmi1,bmi2,popcnt")]
    fn decode_compressed_block(
        &mut self,
        input: &PaddedInput<'_>,
        mut bit_position: usize,
        output: &mut Output,
        mut output_size: usize,
    ) -> Option<(usize, usize)> {
        let Self { codes, boundaries, tokens, copies } = self;
        let mut code_lengths = CodeLengths::new();
        bit_position = code_lengths.read_header(|position| input.peek_bits(position), bit_position)?;
        codes.lengths.assign(code_lengths.get_literal_lengths())?;
        codes.distances.assign(code_lengths.get_distance_lengths())?;
        loop {
            let (end_position, is_block_end) = boundaries.find_batch(codes, input, bit_position)?;
            tokens.decode_batch(codes, input, bit_position, boundaries, &mut output[LITERAL_OFFSET..]);
            (bit_position, output_size) = (end_position, copies.assign(tokens, output_size)?);
            copies.write_output(output);
            if is_block_end {
                return Some((bit_position, output_size));
            }
        }
    }
}

/// Appends the uncompressed block whose size is at `offset`, and returns the bit position and the output size after it.
fn copy_stored_block(payload: &[u8], offset: usize, output: &mut Output, output_size: usize) -> Option<(usize, usize)> {
    let mut reader = ByteReader(payload.get(offset..)?);
    let size = reader.read_u16().filter(|size| reader.read_u16() == Some(!size))?;
    let end = Some(output_size + usize::from(size)).filter(|&end| end <= MAX_BLOCK_SIZE)?;
    output[output_size..end].copy_from_slice(reader.read_bytes(size.into())?);
    Some((8 * (payload.len() - reader.0.len()), end))
}
