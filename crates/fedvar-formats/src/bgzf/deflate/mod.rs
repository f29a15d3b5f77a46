//! Two DEFLATE decoders (RFC 1951). They are only accelerators: the caller verifies the CRC32 of their output, and
//! leaves every failure to libdeflate. See `journal/inflate-batches.md`.
//!
//! The module `vector` decodes any block with AVX-512. The other decoder is portable, and only for blocks that consist
//! mostly of long matches, as GT-only files do. Its [`Tokenizer`] decodes the Huffman codes of several payloads in one
//! loop, which hides the latency of its table lookups, and [`expand_tokens`] writes the bytes of one payload.

mod expand;
mod huffman;
#[cfg(test)]
mod tests;
mod tokenizer;
#[cfg(target_arch = "x86_64")]
mod vector;

pub(super) use self::expand::expand_tokens;
pub(super) use self::tokenizer::{MAX_BATCH_SIZE, Tokenizer};
#[cfg(target_arch = "x86_64")]
pub(super) use self::vector::VectorDecoder;

/// The limit of the size of one payload of the [`Tokenizer`]. It is a power of two.
pub(super) const MAX_PAYLOAD_SIZE: usize = 1 << 12;

/// A match of `value` bytes, or the literal `value` if `distance` is [`Self::LITERAL_DISTANCE`].
#[derive(Clone, Copy, Default)]
pub(super) struct Token {
    distance: u16,
    value: u16,
}

impl Token {
    const LITERAL_DISTANCE: u16 = u16::MAX;
}

/// Calls `function`, which must be `#[inline(always)]`, compiled for AVX2 and BMI2 if the CPU has them.
#[inline(always)]
fn run_with_avx2<T>(function: impl FnOnce() -> T) -> T {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi1") && is_x86_feature_detected!("bmi2") {
        #[target_feature(enable = "avx2,bmi1,bmi2")]
        fn call_function<T>(function: impl FnOnce() -> T) -> T {
            function()
        }
        // SAFETY: the CPU supports AVX2, BMI1 and BMI2.
        return unsafe { call_function(function) };
    }
    function()
}
