//! The inner loops of the genotype scan. AVX2 handles whole vectors, and portable code the remainder.

/// The bitmaps of heterozygous, homozygous, uncalled and unclassified samples, initially zero.
pub(super) type ClassBitmaps<'a> = [&'a mut [u64]; 4];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct CallLocation {
    pub column: u32,
    /// The offset of the byte after the tab.
    pub offset: u32,
}

/// Evaluates to the result of the AVX2 kernel, or to `$default` where the CPU lacks it.
macro_rules! run_vector_kernel {
    ($kernel:ident($($argument:expr),*), $default:expr) => {
        'kernel: {
            #[cfg(target_arch = "x86_64")]
            if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi1") && is_x86_feature_detected!("popcnt") {
                // SAFETY: the CPU supports the features that the kernels enable.
                break 'kernel unsafe { avx2::$kernel($($argument),*) };
            }
            $default
        }
    };
}

/// Classifies VCF calls that are a tab and three bytes.
pub(super) fn classify_text_calls(calls: &[[u8; 4]], mut bitmaps: ClassBitmaps<'_>) {
    let first_column = run_vector_kernel!(classify_text_calls(calls, &mut bitmaps), 0);
    classify_calls(calls, first_column, &mut bitmaps, |call| match call {
        [b'\t', b'0', b'/' | b'|', b'0'] => None,
        [b'\t', b'0', b'/' | b'|', b'1'] | [b'\t', b'1', b'/' | b'|', b'0'] => Some(0),
        [b'\t', b'1', b'/' | b'|', b'1'] => Some(1),
        [b'\t', b'.', b'/' | b'|', b'.'] => Some(2),
        _ => Some(3),
    });
}

/// Classifies BCF calls of two 8-bit values, in which the low bit is the phase.
pub(super) fn classify_binary_calls(calls: &[[u8; 2]], mut bitmaps: ClassBitmaps<'_>) {
    let first_column = run_vector_kernel!(classify_binary_calls(calls, &mut bitmaps), 0);
    classify_calls(calls, first_column, &mut bitmaps, |call| match call.map(|value| value & !1) {
        [2, 2] => None,
        [2, 4] | [4, 2] => Some(0),
        [4, 4] => Some(1),
        [0, 0] => Some(2),
        _ => Some(3),
    });
}

fn classify_calls<const N: usize>(
    calls: &[[u8; N]],
    first_column: usize,
    bitmaps: &mut ClassBitmaps<'_>,
    find_bitmap: impl Fn([u8; N]) -> Option<usize>,
) {
    for (column, &call) in calls.iter().enumerate().skip(first_column) {
        if let Some(bitmap_index) = find_bitmap(call) {
            bitmaps[bitmap_index][column / 64] |= 1 << (column % 64);
        }
    }
}

/// Locates the columns of `text` that do not start with a diploid reference call, and counts all columns.
///
/// It locates little more than `sample_count` columns, whatever the length of `text`.
pub(super) fn find_non_reference_calls(text: &[u8], sample_count: usize, locations: &mut Vec<CallLocation>) -> usize {
    let (start, mut column) = run_vector_kernel!(find_non_reference_calls(text, sample_count, locations), (0, 0));
    for offset in memchr::memchr_iter(b'\t', &text[start..]).map(|index| start + index + 1) {
        if column < sample_count && !matches!(text[offset..], [b'0', b'/' | b'|', b'0', b':' | b'\t', ..]) {
            locations.push(CallLocation { column: column as u32, offset: offset as u32 });
        }
        column += 1;
    }
    column
}

#[cfg(target_arch = "x86_64")]
mod avx2 {
    use std::arch::x86_64::*;

    use super::{CallLocation, ClassBitmaps};

    /// Loads the first 32 of `bytes`.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn load_vector(bytes: &[u8]) -> __m256i {
        let bytes = &bytes[..32];
        // SAFETY: `bytes` has 32 readable bytes, and the load needs no alignment.
        unsafe { _mm256_loadu_si256(bytes.as_ptr().cast()) }
    }

    #[inline]
    #[target_feature(enable = "avx2")]
    fn match_byte(vector: __m256i, byte: u8) -> __m256i {
        _mm256_cmpeq_epi8(vector, _mm256_set1_epi8(byte as i8))
    }

    /// Classifies whole groups of 64 calls, and returns the number of calls classified.
    ///
    /// `load_codes` turns 32 calls into one byte each: the five `codes` in bitmap order after the
    /// reference call (two are heterozygous), or any other value.
    #[inline]
    #[target_feature(enable = "avx2")]
    fn classify_groups<const N: usize>(
        calls: &[[u8; N]],
        bitmaps: &mut ClassBitmaps<'_>,
        codes: [u8; 5],
        load_codes: impl Fn(&[u8]) -> __m256i,
    ) -> usize {
        let groups = calls.as_chunks::<64>().0;
        let [heterozygous, homozygous, uncalled, unclassified] =
            bitmaps.each_mut().map(|bitmap| &mut bitmap[..groups.len()]);
        for (index, group) in groups.iter().enumerate() {
            let (low, high) = (load_codes(group[..32].as_flattened()), load_codes(group[32..].as_flattened()));
            let find_code = |code| {
                let find_half = |half| u64::from(_mm256_movemask_epi8(match_byte(half, code)) as u32);
                find_half(low) | find_half(high) << 32
            };
            heterozygous[index] = find_code(codes[1]) | find_code(codes[2]);
            homozygous[index] = find_code(codes[3]);
            uncalled[index] = find_code(codes[4]);
            unclassified[index] = !(find_code(codes[0]) | heterozygous[index] | homozygous[index] | uncalled[index]);
        }
        64 * groups.len()
    }

    #[target_feature(enable = "avx2")]
    pub fn classify_text_calls(calls: &[[u8; 4]], bitmaps: &mut ClassBitmaps<'_>) -> usize {
        // A call becomes `first + 5 * second`, with 0 for `.`, 2 for `0` and 3 for `1`. An allele
        // byte is capped at 4 and `/` becomes 1, so no other call shares the code of a classified one.
        let load_eight = |bytes: &[u8]| {
            let vector = load_vector(bytes);
            let separators = _mm256_or_si256(
                _mm256_cmpeq_epi8(vector, _mm256_set1_epi32(i32::from_le_bytes(*b"\t\0/\0"))),
                _mm256_cmpeq_epi8(vector, _mm256_set1_epi32(i32::from_le_bytes(*b"\t\0|\0"))),
            );
            let alleles = _mm256_min_epu8(_mm256_sub_epi8(vector, _mm256_set1_epi8(b'.' as i8)), _mm256_set1_epi8(4));
            // A byte that should be a separator and is not adds 4 * 25, which exceeds every code.
            let bytes = _mm256_blendv_epi8(
                _mm256_andnot_si256(separators, _mm256_set1_epi8(4)),
                alleles,
                _mm256_set1_epi16(0xff00u16 as i16),
            );
            let pairs = _mm256_maddubs_epi16(bytes, _mm256_set1_epi32(i32::from_le_bytes([25, 1, 25, 5])));
            _mm256_madd_epi16(pairs, _mm256_set1_epi16(1))
        };
        classify_groups(calls, bitmaps, [12, 13, 17, 18, 0], |bytes| {
            let low = _mm256_packus_epi32(load_eight(bytes), load_eight(&bytes[32..]));
            let high = _mm256_packus_epi32(load_eight(&bytes[64..]), load_eight(&bytes[96..]));
            _mm256_permutevar8x32_epi32(_mm256_packus_epi16(low, high), _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7))
        })
    }

    #[target_feature(enable = "avx2")]
    pub fn classify_binary_calls(calls: &[[u8; 2]], bitmaps: &mut ClassBitmaps<'_>) -> usize {
        // A call becomes `first + 4 * second`, with each value capped at 6 and without its phase bit.
        let load_sixteen = |bytes: &[u8]| {
            let values = _mm256_and_si256(load_vector(bytes), _mm256_set1_epi8(!1));
            _mm256_maddubs_epi16(_mm256_min_epu8(values, _mm256_set1_epi8(6)), _mm256_set1_epi16(0x0401))
        };
        classify_groups(calls, bitmaps, [10, 12, 18, 20, 0], |bytes| {
            _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packus_epi16(
                load_sixteen(bytes),
                load_sixteen(&bytes[32..]),
            ))
        })
    }

    /// Scans a prefix of `text`, and returns its size and its number of columns.
    #[target_feature(enable = "avx2,bmi1,popcnt")]
    pub fn find_non_reference_calls(
        text: &[u8],
        sample_count: usize,
        locations: &mut Vec<CallLocation>,
    ) -> (usize, usize) {
        // Returns the masks of tabs, and of tabs that a diploid reference call does not follow.
        let scan_half = |bytes: &[u8]| {
            let (separators, terminators) = (load_vector(&bytes[2..]), load_vector(&bytes[4..]));
            let tabs = match_byte(load_vector(bytes), b'\t');
            let references = _mm256_and_si256(
                _mm256_and_si256(
                    match_byte(load_vector(&bytes[1..]), b'0'),
                    match_byte(load_vector(&bytes[3..]), b'0'),
                ),
                _mm256_and_si256(
                    _mm256_or_si256(match_byte(separators, b'/'), match_byte(separators, b'|')),
                    _mm256_or_si256(match_byte(terminators, b':'), match_byte(terminators, b'\t')),
                ),
            );
            let to_mask = |vector| u64::from(_mm256_movemask_epi8(vector) as u32);
            (to_mask(tabs), to_mask(_mm256_andnot_si256(references, tabs)))
        };
        let (mut start, mut column) = (0, 0);
        while let Some(bytes) = text[start..].first_chunk::<68>().filter(|_| column <= sample_count) {
            let (low, high) = (scan_half(bytes), scan_half(&bytes[32..]));
            let (tabs, mut calls) = (low.0 | high.0 << 32, low.1 | high.1 << 32);
            while calls != 0 {
                let preceding_count = (tabs & !calls & (calls - 1)).count_ones();
                let offset = start as u32 + calls.trailing_zeros() + 1;
                locations.push(CallLocation { column: column as u32 + preceding_count, offset });
                calls &= calls - 1;
            }
            column += tabs.count_ones() as usize;
            start += 64;
        }
        (start, column)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Compares `kernel` on 64 equal calls (the vector path) with one call (the portable path).
    fn check_paths_agree<const N: usize>(call: [u8; N], kernel: fn(&[[u8; N]], ClassBitmaps<'_>)) {
        let mut words = [[0; 2]; 4];
        kernel(&[call; 65], words.each_mut().map(|bitmap| &mut bitmap[..]));
        assert!(words.iter().all(|&[vector, portable]| vector == portable.wrapping_neg()), "{call:?}: {words:?}");
    }

    #[test]
    fn vector_and_portable_kernels_classify_calls_equally() {
        let alphabet = b"\0\t-./0123:|\xae\xff";
        for call in (0..=u16::MAX).map(u16::to_le_bytes) {
            check_paths_agree(call, classify_binary_calls);
            check_paths_agree([b'\t', call[0], b'|', call[1]], classify_text_calls);
        }
        for index in 0..alphabet.len().pow(4) {
            let call = [0, 1, 2, 3].map(|digit| alphabet[index / alphabet.len().pow(digit) % alphabet.len()]);
            check_paths_agree(call, classify_text_calls);
        }
    }
}
