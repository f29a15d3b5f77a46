//! The AVX2 forms of [`super::kernels`].

use std::arch::x86_64::*;

use super::CallClass::{Hemizygous, Heterozygous, Homozygous, SinglyCalled, Uncalled};
use super::kernels::{CallLocation, list_calls};
use super::{CallClass, ClassBitmaps};
use crate::mask::hide_mask;

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx2")
        && is_x86_feature_detected!("bmi1")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
}

/// Loads the first 32 of `bytes`.
#[inline]
#[target_feature(enable = "avx2")]
fn load_vector(bytes: &[u8]) -> __m256i {
    let bytes = &bytes[..32];
    // SAFETY: `bytes` has 32 readable bytes, and the load needs no alignment.
    unsafe { _mm256_loadu_si256(bytes.as_ptr().cast()) }
}

/// Returns the mask of the 64 bytes of `halves` that equal one of `values`.
#[inline]
#[target_feature(enable = "avx2")]
fn match_bytes<const N: usize>(halves: [__m256i; 2], values: [u8; N]) -> u64 {
    let match_half = |half| {
        let mut matches = _mm256_setzero_si256();
        for value in values {
            matches = _mm256_or_si256(matches, _mm256_cmpeq_epi8(half, _mm256_set1_epi8(value as i8)));
        }
        u64::from(_mm256_movemask_epi8(matches) as u32)
    };
    hide_mask(match_half(halves[0]) | match_half(halves[1]) << 32)
}

/// Returns whether `bytes` repeats `pattern`, which is a diploid reference call, in the bits of `mask`.
#[inline]
#[target_feature(enable = "avx2")]
fn repeats_pattern(bytes: &[u8], pattern: [u8; 4], mask: [u8; 4]) -> bool {
    let (pattern, mut difference) = (_mm256_set1_epi32(i32::from_le_bytes(pattern)), _mm256_setzero_si256());
    for vector in bytes.as_chunks::<32>().0 {
        difference = _mm256_or_si256(difference, _mm256_xor_si256(load_vector(vector), pattern));
    }
    _mm256_testz_si256(difference, _mm256_set1_epi32(i32::from_le_bytes(mask))) == 1
}

/// Returns the bytes of each 64 `calls`. A shorter remainder replaces the start of `padding`, which holds reference calls.
#[inline(always)]
fn split_groups<'a, const N: usize>(
    calls: &'a [[u8; N]],
    padding: &'a mut [[u8; N]; 64],
) -> impl Iterator<Item = &'a [u8]> {
    let (groups, remainder) = calls.as_chunks::<64>();
    padding[..remainder.len()].copy_from_slice(remainder);
    let padding = &*padding;
    (0..calls.len().div_ceil(64)).map(move |index| groups.get(index).unwrap_or(padding).as_flattened())
}

/// Stores the masks of samples `64 * group_index..`, and lists those that are in neither a mask nor `references`.
#[inline(always)]
fn store_group(
    group_index: usize,
    references: u64,
    masks: &[(CallClass, u64)],
    bitmaps: &mut ClassBitmaps,
    unclassified: &mut Vec<u32>,
) {
    let (group, mut others) = (bitmaps.get_group_mut(group_index), !references);
    for &(class, mask) in masks {
        group[class] = mask;
        others &= !mask;
    }
    while others != 0 {
        unclassified.push(64 * group_index as u32 + others.trailing_zeros());
        others &= others - 1;
    }
}

#[target_feature(enable = "avx2,bmi1")]
pub(super) fn classify_diploid_text(calls: &[[u8; 4]], bitmaps: &mut ClassBitmaps, unclassified: &mut Vec<u32>) {
    // A call becomes `first + 5 * second`, with 0 for `.`, 2 for `0` and 3 for `1`. An allele byte is
    // capped at 4 and `/` becomes 1, so no other call shares the code of a classified one.
    let encode_eight = |bytes: &[u8]| {
        let vector = load_vector(bytes);
        let separators = _mm256_or_si256(
            _mm256_cmpeq_epi8(vector, _mm256_set1_epi32(i32::from_le_bytes(*b"\t\0/\0"))),
            _mm256_cmpeq_epi8(vector, _mm256_set1_epi32(i32::from_le_bytes(*b"\t\0|\0"))),
        );
        let alleles = _mm256_min_epu8(_mm256_sub_epi8(vector, _mm256_set1_epi8(b'.' as i8)), _mm256_set1_epi8(4));
        // A byte that should be a separator and is not adds 4 * 25, which exceeds every code.
        let penalties = _mm256_andnot_si256(separators, _mm256_set1_epi8(4));
        let bytes = _mm256_blendv_epi8(penalties, alleles, _mm256_set1_epi16(0xff00u16 as i16));
        let pairs = _mm256_maddubs_epi16(bytes, _mm256_set1_epi32(i32::from_le_bytes([25, 1, 25, 5])));
        _mm256_madd_epi16(pairs, _mm256_set1_epi16(1))
    };
    let encode_half = |bytes: &[u8]| {
        let low = _mm256_packus_epi32(encode_eight(bytes), encode_eight(&bytes[32..]));
        let high = _mm256_packus_epi32(encode_eight(&bytes[64..]), encode_eight(&bytes[96..]));
        _mm256_permutevar8x32_epi32(_mm256_packus_epi16(low, high), _mm256_setr_epi32(0, 4, 1, 5, 2, 6, 3, 7))
    };
    let reference_call = if calls.first().is_some_and(|call| call[2] == b'|') { *b"\t0|0" } else { *b"\t0/0" };
    let mut last_group = [reference_call; 64];
    for (index, group) in split_groups(calls, &mut last_group).enumerate() {
        if !repeats_pattern(group, reference_call, [0xff; 4]) {
            let codes = [encode_half(group), encode_half(&group[128..])];
            let masks = [
                (Heterozygous, match_bytes(codes, [13, 17])),
                (Homozygous, match_bytes(codes, [18])),
                (Uncalled, match_bytes(codes, [0])),
            ];
            store_group(index, match_bytes(codes, [12]), &masks, bitmaps, unclassified);
        }
    }
}

#[target_feature(enable = "avx2,bmi1")]
pub(super) fn classify_binary(calls: &[[u8; 2]], bitmaps: &mut ClassBitmaps, unclassified: &mut Vec<u32>) {
    // A call becomes `first + 5 * second`. A value loses its phase bit and is capped at 6, and 0x81 becomes 8.
    let encode_sixteen = |bytes: &[u8]| {
        let vector = load_vector(bytes);
        let values = _mm256_min_epu8(_mm256_and_si256(vector, _mm256_set1_epi8(!1)), _mm256_set1_epi8(6));
        let ends = _mm256_and_si256(_mm256_cmpeq_epi8(vector, _mm256_set1_epi8(0x81u8 as i8)), _mm256_set1_epi8(2));
        _mm256_maddubs_epi16(_mm256_add_epi8(values, ends), _mm256_set1_epi16(0x0501))
    };
    let encode_half = |bytes: &[u8]| {
        _mm256_permute4x64_epi64::<0b11_01_10_00>(_mm256_packus_epi16(
            encode_sixteen(bytes),
            encode_sixteen(&bytes[32..]),
        ))
    };
    let mut last_group = [[2; 2]; 64];
    for (index, group) in split_groups(calls, &mut last_group).enumerate() {
        if !repeats_pattern(group, [2; 4], [!1; 4]) {
            let codes = [encode_half(group), encode_half(&group[64..])];
            let masks = [
                (Heterozygous, match_bytes(codes, [14, 22])),
                (Homozygous, match_bytes(codes, [24])),
                (Hemizygous, match_bytes(codes, [44])),
                (Uncalled, match_bytes(codes, [0, 40])),
                (SinglyCalled, match_bytes(codes, [42, 44])),
            ];
            store_group(index, match_bytes(codes, [12]), &masks, bitmaps, unclassified);
        }
    }
}

/// Returns the size of the scanned prefix of `text`, and its number of columns.
#[target_feature(enable = "avx2,bmi1,bmi2,popcnt")]
pub(super) fn classify_text(
    text: &[u8],
    sample_count: usize,
    bitmaps: &mut ClassBitmaps,
    unclassified: &mut Vec<CallLocation>,
) -> (usize, usize) {
    /// A step loads 64 bytes, so that it sees the four bytes after each of its tabs.
    const STEP_SIZE: usize = 60;
    let (mut start, mut column) = (0, 0);
    while let Some(bytes) = text[start..].first_chunk::<64>() {
        // Every mask below has its bits at the tabs that precede the calls.
        let halves = [load_vector(bytes), load_vector(&bytes[32..])];
        let tabs = match_bytes(halves, [b'\t']) & ((1 << STEP_SIZE) - 1);
        let next_column = column + tabs.count_ones() as usize;
        if next_column > sample_count {
            break;
        }
        let (ends, zeros) = (match_bytes(halves, *b"\t:"), match_bytes(halves, *b"0"));
        let diploid = tabs & match_bytes(halves, *b"/|") >> 2 & ends >> 4;
        let mut others = tabs & !(diploid & zeros >> 1 & zeros >> 3);
        if others != 0 {
            let (haploid, ones, dots) = (tabs & ends >> 2, match_bytes(halves, *b"1"), match_bytes(halves, *b"."));
            let singly_called = haploid & (zeros | ones) >> 1;
            let uncalled = dots >> 1 & (haploid | diploid & dots >> 3);
            let heterozygous = diploid & (zeros >> 1 & ones >> 3 | ones >> 1 & zeros >> 3);
            let (homozygous, hemizygous) = (diploid & ones >> 1 & ones >> 3, haploid & ones >> 1);
            let masks = [heterozygous, homozygous, hemizygous, uncalled, singly_called];
            bitmaps.insert_masks(column, masks.map(|mask| _pext_u64(mask, tabs)));
            others &= !(singly_called | uncalled | heterozygous | homozygous);
            list_calls(others, tabs, start, column, unclassified);
        }
        (start, column) = (start + STEP_SIZE, next_column);
    }
    (start, column)
}
