//! A DEFLATE decoder (RFC 1951) in two passes, for blocks that consist mostly of long matches, as GT-only files do.
//!
//! [`Tokenizer`] decodes the Huffman codes of several payloads in one loop, which hides the latency of its table
//! lookups, and [`expand_tokens`] writes the bytes of one payload. It is only an accelerator: the caller verifies
//! the CRC32 of its output, and leaves every failure to libdeflate. See `journal/inflate-batches.md`.

mod expand;
mod huffman;
#[cfg(test)]
mod tests;
mod tokenizer;

pub(super) use self::expand::expand_tokens;
pub(super) use self::tokenizer::{MAX_BATCH_SIZE, Tokenizer};

/// The limit of the size of one payload. It is a power of two.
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
