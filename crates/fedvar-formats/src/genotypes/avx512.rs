//! The AVX-512 form of [`super::kernels::classify_text`], which moves each call to its sample with one compression.

use std::arch::x86_64::*;
use std::sync::LazyLock;

use super::ClassBitmaps;
use super::bitmaps::GENOTYPE_CLASS_COUNT;
use super::kernels::{CallLocation, classify_text_call, list_calls};

const VECTOR_SIZE: usize = 64;
/// A step loads one vector, so that it sees the four bytes after each of its tabs.
const STEP_SIZE: usize = 60;
const CHUNK_STEP_COUNT: usize = 64;
/// A call's flags have one bit for each of its classes, or this one.
const UNCLASSIFIED_FLAG: u8 = 1 << GENOTYPE_CLASS_COUNT;
/// The bits of a call's code that each of its four bytes supplies.
const CODE_FIELDS: [u8; 4] = [0b11, 0b11 << 2, 0b11 << 4, 1 << 6];

type Table = [u8; 2 * VECTOR_SIZE];

/// Returns the value of every code field for `byte`.
fn encode_byte(byte: u8) -> u8 {
    match byte {
        b'0' => 1 | 1 << 4,
        b'1' => 2 | 2 << 4,
        b'.' => 3 | 3 << 4,
        b'/' | b'|' => 1 << 2,
        b'\t' | b':' => 2 << 2 | 1 << 6,
        _ => 0,
    }
}

/// The code fields by byte, and the flags by code. The flags are those of the portable classification.
static TABLES: LazyLock<[Table; 2]> = LazyLock::new(|| {
    let compute_flags = |code: usize| {
        let find_byte =
            |field: u8| b"01./:x".iter().copied().find(|&byte| (encode_byte(byte) ^ code as u8) & field == 0);
        let classes = classify_text_call(&CODE_FIELDS.map(|field| find_byte(field).unwrap_or(b'x')));
        classes.map_or(UNCLASSIFIED_FLAG, |classes| classes.iter().map(|&class| 1 << class as u8).sum())
    };
    [std::array::from_fn(|byte| encode_byte(byte as u8)), std::array::from_fn(compute_flags)]
});

pub(super) fn is_supported() -> bool {
    is_x86_feature_detected!("avx512bw")
        && is_x86_feature_detected!("avx512vbmi")
        && is_x86_feature_detected!("avx512vbmi2")
        && is_x86_feature_detected!("bmi2")
        && is_x86_feature_detected!("popcnt")
}

/// Loads the first 64 of `bytes`.
#[inline]
#[target_feature(enable = "avx512f")]
fn load_vector(bytes: &[u8]) -> __m512i {
    // SAFETY: the slice has 64 readable bytes, and the load needs no alignment.
    unsafe { _mm512_loadu_si512(bytes[..VECTOR_SIZE].as_ptr().cast()) }
}

/// Stores `vector` in the first 64 of `bytes`.
#[inline]
#[target_feature(enable = "avx512f")]
fn store_vector(bytes: &mut [u8], vector: __m512i) {
    // SAFETY: the slice has 64 writable bytes, and the store needs no alignment.
    unsafe { _mm512_storeu_si512(bytes[..VECTOR_SIZE].as_mut_ptr().cast(), vector) }
}

/// Returns the entries of `table` at `indexes`, which are below 128.
#[inline]
#[target_feature(enable = "avx512vbmi")]
fn look_up(table: &Table, indexes: __m512i) -> __m512i {
    _mm512_permutex2var_epi8(load_vector(table), indexes, load_vector(&table[VECTOR_SIZE..]))
}

/// Stores the tabs of each step of `text` in `tab_masks`, and a code for each call in `codes`. Counts the calls.
#[inline(never)]
#[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,popcnt")]
fn encode_calls(text: &[u8], field_table: &Table, tab_masks: &mut [u64], codes: &mut [u8]) -> usize {
    let broadcast = |byte: u8| _mm512_set1_epi8(byte as i8);
    let byte_indexes = load_vector(&std::array::from_fn::<_, VECTOR_SIZE, _>(|index| index as u8));
    let mut call_count = 0;
    for (step, tabs) in tab_masks.iter_mut().enumerate() {
        let vector = load_vector(&text[step * STEP_SIZE..]);
        *tabs = _mm512_mask_cmpeq_epi8_mask((1 << STEP_SIZE) - 1, vector, broadcast(b'\t'));
        let fields = look_up(field_table, _mm512_min_epu8(vector, broadcast(0x7f)));
        let mut step_codes = _mm512_setzero_si512();
        for (offset, field) in (1..).zip(CODE_FIELDS) {
            let shifted_fields = _mm512_permutexvar_epi8(_mm512_add_epi8(byte_indexes, broadcast(offset)), fields);
            step_codes = _mm512_or_si512(step_codes, _mm512_and_si512(shifted_fields, broadcast(field)));
        }
        store_vector(&mut codes[call_count..], _mm512_maskz_compress_epi8(*tabs, step_codes));
        call_count += tabs.count_ones() as usize;
    }
    call_count
}

/// Returns the size of the scanned prefix of `text`, and its number of columns.
#[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,bmi2,popcnt")]
pub(super) fn classify_text(
    text: &[u8],
    sample_count: usize,
    bitmaps: &mut ClassBitmaps,
    unclassified: &mut Vec<CallLocation>,
) -> (usize, usize) {
    let [field_table, flag_table] = &*TABLES;
    let (mut tab_masks, mut codes) = ([0; CHUNK_STEP_COUNT], [0; CHUNK_STEP_COUNT * VECTOR_SIZE]);
    let (mut start, mut column) = (0, 0);
    loop {
        let step_count = (text.len() - start).saturating_sub(VECTOR_SIZE - STEP_SIZE) / STEP_SIZE;
        let tab_masks = &mut tab_masks[..step_count.min(CHUNK_STEP_COUNT)];
        let call_count = encode_calls(&text[start..], field_table, tab_masks, &mut codes);
        if step_count == 0 || column + call_count > sample_count {
            return (start, column);
        }
        // By call of this chunk.
        let (mut unclassified_words, mut has_unclassified_call) = ([0; CHUNK_STEP_COUNT + 1], false);
        for index in (0..call_count).step_by(VECTOR_SIZE) {
            let flags = look_up(flag_table, load_vector(&codes[index..]));
            let calls = u64::MAX >> (index + VECTOR_SIZE).saturating_sub(call_count);
            let select_calls = |flag: u8| _mm512_mask_test_epi8_mask(calls, flags, _mm512_set1_epi8(flag as i8));
            if select_calls(UNCLASSIFIED_FLAG - 1) != 0 {
                bitmaps.insert_masks(column + index, std::array::from_fn(|class_index| select_calls(1 << class_index)));
            }
            unclassified_words[index / 64] = select_calls(UNCLASSIFIED_FLAG);
            has_unclassified_call |= unclassified_words[index / 64] != 0;
        }
        if has_unclassified_call {
            let mut index = 0;
            for (step, &tabs) in tab_masks.iter().enumerate() {
                let words =
                    u128::from(unclassified_words[index / 64 + 1]) << 64 | u128::from(unclassified_words[index / 64]);
                let selected_tabs = _pdep_u64((words >> (index % 64)) as u64, tabs);
                list_calls(selected_tabs, tabs, start + step * STEP_SIZE, column + index, unclassified);
                index += tabs.count_ones() as usize;
            }
        }
        (start, column) = (start + tab_masks.len() * STEP_SIZE, column + call_count);
    }
}
