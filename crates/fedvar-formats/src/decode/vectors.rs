//! Compares 64 bytes at once.

use std::ops::RangeInclusive;

pub(super) const VECTOR_SIZE: usize = 64;

/// Calls `function` with the first `N` bytes of `bytes`. Zeros follow a shorter slice.
#[inline(always)]
pub(super) fn with_padding<const N: usize, T>(bytes: &[u8], function: impl FnOnce(&[u8; N]) -> T) -> T {
    let mut padded_bytes;
    function(match bytes.first_chunk() {
        Some(chunk) => chunk,
        None => {
            std::hint::cold_path();
            padded_bytes = [0; N];
            padded_bytes[..bytes.len()].copy_from_slice(bytes);
            &padded_bytes
        }
    })
}

/// Returns a mask of those of up to 64 `bytes` that are in the ASCII `range`. It needs no feature detection.
#[cfg(target_arch = "x86_64")]
#[inline(always)]
pub(super) fn match_bytes<const N: usize>(bytes: &[u8; N], range: RangeInclusive<u8>) -> u64 {
    use std::arch::x86_64::*;
    let ((low, high), mut mask) = (range.into_inner(), 0);
    for (index, chunk) in bytes.as_chunks::<16>().0.iter().enumerate() {
        // SAFETY: every x86-64 CPU has SSE2, `chunk` has 16 readable bytes, and the load needs no alignment.
        let chunk_mask = unsafe {
            let offsets = _mm_sub_epi8(_mm_loadu_si128(chunk.as_ptr().cast()), _mm_set1_epi8(low as i8));
            let excess = if low == high { offsets } else { _mm_subs_epu8(offsets, _mm_set1_epi8((high - low) as i8)) };
            _mm_movemask_epi8(_mm_cmpeq_epi8(excess, _mm_setzero_si128()))
        };
        mask |= u64::from(chunk_mask as u16) << (16 * index);
    }
    mask
}

#[cfg(not(target_arch = "x86_64"))]
#[inline(always)]
pub(super) fn match_bytes<const N: usize>(bytes: &[u8; N], range: RangeInclusive<u8>) -> u64 {
    bytes.iter().enumerate().fold(0, |mask, (index, byte)| mask | u64::from(range.contains(byte)) << index)
}

/// A computation that is compiled for each width of vectors.
pub(super) trait VectorKernel {
    /// It must be `#[inline(always)]`. `match_bytes` does what the function of that name does.
    fn run(self, match_bytes: impl Fn(&[u8; VECTOR_SIZE], RangeInclusive<u8>) -> u64);
}

/// The widths in bytes of the vectors that [`run_kernel`] can use.
#[cfg(test)]
pub(super) const VECTOR_WIDTHS: [usize; 3] = [16, 32, 64];

/// Runs `kernel` with the widest vectors of up to `max_width` bytes that the CPU has.
#[inline]
pub(super) fn run_kernel(kernel: impl VectorKernel, max_width: usize) {
    #[cfg(target_arch = "x86_64")]
    if max_width >= 32 && is_x86_feature_detected!("popcnt") && is_x86_feature_detected!("bmi1") {
        if max_width >= 64 && is_x86_feature_detected!("avx512bw") {
            // SAFETY: the CPU supports the features that the function enables.
            return unsafe { x86::run_with_avx512(kernel) };
        } else if is_x86_feature_detected!("avx2") {
            // SAFETY: as above.
            return unsafe { x86::run_with_avx2(kernel) };
        }
    }
    let _ = max_width;
    kernel.run(match_bytes);
}

#[cfg(target_arch = "x86_64")]
mod x86 {
    use std::arch::x86_64::*;

    use super::VectorKernel;
    use crate::mask::hide_mask;

    #[target_feature(enable = "avx512bw,bmi1,popcnt")]
    pub fn run_with_avx512(kernel: impl VectorKernel) {
        kernel.run(|bytes, range| {
            // SAFETY: `bytes` has 64 readable bytes, and the load needs no alignment.
            let vector = unsafe { _mm512_loadu_si512(bytes.as_ptr().cast()) };
            let offsets = _mm512_sub_epi8(vector, _mm512_set1_epi8(*range.start() as i8));
            hide_mask(_mm512_cmple_epu8_mask(offsets, _mm512_set1_epi8((range.end() - range.start()) as i8)))
        });
    }

    #[target_feature(enable = "avx2,bmi1,popcnt")]
    pub fn run_with_avx2(kernel: impl VectorKernel) {
        kernel.run(|bytes, range| {
            let match_half = |offset: usize| {
                // SAFETY: `offset` is 0 or 32, so 32 bytes are readable, and the load needs no alignment.
                let vector = unsafe { _mm256_loadu_si256(bytes[offset..].as_ptr().cast()) };
                let offsets = _mm256_sub_epi8(vector, _mm256_set1_epi8(*range.start() as i8));
                let excess = _mm256_subs_epu8(offsets, _mm256_set1_epi8((range.end() - range.start()) as i8));
                u64::from(_mm256_movemask_epi8(_mm256_cmpeq_epi8(excess, _mm256_setzero_si256())) as u32)
            };
            hide_mask(match_half(0) | match_half(32) << 32)
        });
    }
}
