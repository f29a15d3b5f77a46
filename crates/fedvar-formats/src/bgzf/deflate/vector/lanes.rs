//! Loads, stores and constants of 512-bit vectors.

use std::arch::x86_64::*;

pub const VECTOR_SIZE: usize = 64;
/// The number of 16-bit lanes in a vector.
pub const WORD_COUNT: usize = 32;

const BYTE_INDEXES: [u8; VECTOR_SIZE] = {
    let (mut indexes, mut index) = ([0; _], 0);
    while index < VECTOR_SIZE {
        indexes[index] = index as u8;
        index += 1;
    }
    indexes
};

/// An integer type, for which every bit pattern is valid.
pub trait Lane: Copy {}
impl Lane for u8 {}
impl Lane for u16 {}
impl Lane for u32 {}

/// Loads the first 64 bytes of `lanes`.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn load_vector<T: Lane>(lanes: &[T]) -> __m512i {
    // SAFETY: the slice has 64 readable bytes, and the load needs no alignment.
    unsafe { _mm512_loadu_si512(lanes[..VECTOR_SIZE / size_of::<T>()].as_ptr().cast()) }
}

/// Stores `vector` in the first 64 bytes of `lanes`.
#[inline]
#[target_feature(enable = "avx512f")]
pub fn store_vector<T: Lane>(lanes: &mut [T], vector: __m512i) {
    // SAFETY: the slice has 64 writable bytes, any bits are valid in them, and the store needs no alignment.
    unsafe { _mm512_storeu_si512(lanes[..VECTOR_SIZE / size_of::<T>()].as_mut_ptr().cast(), vector) }
}

#[inline]
#[target_feature(enable = "avx512f")]
pub fn broadcast_byte(byte: u8) -> __m512i {
    _mm512_set1_epi8(byte as i8)
}

#[inline]
#[target_feature(enable = "avx512f")]
pub fn broadcast_word(word: u16) -> __m512i {
    _mm512_set1_epi16(word as i16)
}

/// Returns the bytes from `first_byte` on, modulo 2^8.
#[inline]
#[target_feature(enable = "avx512bw")]
pub fn enumerate_bytes(first_byte: u8) -> __m512i {
    _mm512_add_epi8(load_vector(&BYTE_INDEXES), broadcast_byte(first_byte))
}

/// Returns the words from `first_word` on, modulo 2^16.
#[inline]
#[target_feature(enable = "avx512bw")]
pub fn enumerate_words(first_word: u16) -> __m512i {
    let indexes = _mm512_cvtepu8_epi16(_mm512_castsi512_si256(load_vector(&BYTE_INDEXES)));
    _mm512_add_epi16(indexes, broadcast_word(first_word))
}

/// Returns the entries of a table of 128 bytes at the low 7 bits of `indexes`.
#[inline]
#[target_feature(enable = "avx512vbmi")]
pub fn look_up_bytes(table: &[u8], indexes: __m512i) -> __m512i {
    _mm512_permutex2var_epi8(load_vector(table), indexes, load_vector(&table[VECTOR_SIZE..]))
}

/// Returns the entries of a table of 32 words at the low 5 bits of `indexes`.
#[inline]
#[target_feature(enable = "avx512bw")]
pub fn look_up_words(table: &[u16], indexes: __m512i) -> __m512i {
    _mm512_permutexvar_epi16(indexes, load_vector(table))
}

/// Returns the low byte of each word.
#[inline]
#[target_feature(enable = "avx512bw")]
pub fn narrow_words(words: __m512i) -> [u8; WORD_COUNT] {
    let mut bytes = [0; VECTOR_SIZE];
    store_vector(&mut bytes, _mm512_zextsi256_si512(_mm512_cvtepi16_epi8(words)));
    bytes.as_chunks().0[0]
}
