//! A canonical Huffman code whose tables fit in vector registers.

use std::arch::x86_64::*;

use super::super::huffman::{DISTANCE_ENTRIES, END_OF_BLOCK, Entry, LITERAL_ENTRIES, MAX_CODE_LENGTH};
use super::lanes::*;

/// The input bits that index the first size table, and the further bits that index one subtable of the second.
const PREFIX_BIT_COUNT: u16 = 7;
const SUFFIX_BIT_COUNT: u16 = 4;
const TABLE_SIZE: usize = 1 << PREFIX_BIT_COUNT;
/// An entry of the first size table that is below this number selects a subtable.
pub const SUBTABLE_COUNT: u8 = 1 << (PREFIX_BIT_COUNT - SUFFIX_BIT_COUNT);
/// Marks the size of a length or distance symbol. The two flags of a match add up to zero.
const MATCH_FLAG: u8 = 0x80;
/// The size of a symbol that is not part of a token, or that the size tables cannot resolve.
///
/// It exceeds the end of every token that starts in a word of 64 bits, since a token has at most 48 bits.
pub const EXCEPTION_SIZE: u8 = 112;

/// The symbols of a code that are not literals.
struct Alphabet {
    bases: [u16; WORD_COUNT],
    /// [`EXCEPTION_SIZE`] for the end of the block and for reserved symbols.
    extra_bit_counts: [u16; WORD_COUNT],
    /// Is added to the size of every symbol in the size tables, so that no size selects a subtable.
    size_offset: u8,
    /// Is also added to the size of a valid symbol that is not a literal.
    match_offset: u8,
}

impl Alphabet {
    /// Its symbol 0 is the end of the block.
    const LENGTHS: Self = Self::new(LITERAL_ENTRIES.split_at(END_OF_BLOCK).1, SUBTABLE_COUNT, MATCH_FLAG);
    const DISTANCES: Self = Self::new(&DISTANCE_ENTRIES, MATCH_FLAG, 0);

    const fn new(entries: &[Entry], size_offset: u8, match_offset: u8) -> Self {
        let (mut bases, mut extra_bit_counts, mut symbol) = ([0; _], [EXCEPTION_SIZE as u16; _], 0);
        while symbol < WORD_COUNT {
            if let Some(range) = entries[symbol].get_value_range() {
                (bases[symbol], extra_bit_counts[symbol]) = range;
            }
            symbol += 1;
        }
        Self { bases, extra_bit_counts, size_offset, match_offset }
    }
}

#[derive(PartialEq, Eq)]
pub enum SymbolKind {
    Literal,
    /// A length or a distance.
    Match,
    EndOfBlock,
}

/// The symbols that start 32 words of input bits.
pub struct Symbols {
    pub code_lengths: __m512i,
    pub literal_mask: u32,
    /// The rank of each code among the literals, or among the other symbols.
    pub ranks: __m512i,
}

/// `LITERAL_COUNT` is 256 for the code of literals and lengths, and 0 for that of distances.
#[repr(C, align(64))]
pub struct VectorCode<const LITERAL_COUNT: usize> {
    /// The number of bits of a symbol and its extra value, plus the offsets of [`Alphabet`], by the next input bits.
    size_tables: [[u8; TABLE_SIZE]; 2],
    /// By code length: the code after the last literal.
    literal_ends: [u16; WORD_COUNT],
    /// By code length: the rank minus the code, for literals and for the other symbols.
    literal_offsets: [u16; WORD_COUNT],
    symbol_offsets: [u16; WORD_COUNT],
    /// By rank.
    bases: [u16; WORD_COUNT],
    extra_bit_counts: [u16; WORD_COUNT],
    literals: [u8; END_OF_BLOCK + VECTOR_SIZE],
    symbols: [u8; 2 * VECTOR_SIZE],
    /// By code length: the first longer code, extended to 15 bits.
    limits: [u16; 2 * WORD_COUNT],
}

impl<const LITERAL_COUNT: usize> VectorCode<LITERAL_COUNT> {
    const ALPHABET: &Alphabet = if LITERAL_COUNT > 0 { &Alphabet::LENGTHS } else { &Alphabet::DISTANCES };

    pub const fn new() -> Self {
        Self {
            size_tables: [[0; _]; _],
            literal_ends: [0; _],
            literal_offsets: [0; _],
            symbol_offsets: [0; _],
            bases: [0; _],
            extra_bit_counts: [0; _],
            literals: [0; _],
            symbols: [0; _],
            limits: [0; _],
        }
    }

    /// Sets the code, or returns `None` unless it is complete.
    #[target_feature(enable = "avx512bw,avx512vbmi,avx512vbmi2,gfni,bmi1,bmi2,popcnt")]
    pub fn assign(&mut self, code_lengths: &[u8]) -> Option<()> {
        let (literal_lengths, symbol_lengths) = code_lengths.split_at(LITERAL_COUNT);
        let mut padded_lengths = [0; VECTOR_SIZE];
        padded_lengths[..symbol_lengths.len()].copy_from_slice(symbol_lengths);
        let (mut code, mut literal_count, mut symbol_count) = (0, 0, 0);
        for code_length in 1..=MAX_CODE_LENGTH {
            let append_symbols = |sorted_symbols: &mut [u8], code_lengths: &[u8], first_symbol: usize| {
                let mask = _mm512_cmpeq_epi8_mask(load_vector(code_lengths), broadcast_byte(code_length as u8));
                let symbols = enumerate_bytes(first_symbol as u8);
                store_vector(sorted_symbols, _mm512_maskz_compress_epi8(mask, symbols));
                mask.count_ones() as usize
            };
            code *= 2;
            self.literal_offsets[code_length] = usize::wrapping_sub(literal_count, code) as u16;
            for (index, code_lengths) in literal_lengths.chunks_exact(VECTOR_SIZE).enumerate() {
                let count = append_symbols(&mut self.literals[literal_count..], code_lengths, index * VECTOR_SIZE);
                (literal_count, code) = (literal_count + count, code + count);
            }
            self.literal_ends[code_length] = code as u16;
            self.symbol_offsets[code_length] = usize::wrapping_sub(symbol_count, code) as u16;
            let count = append_symbols(&mut self.symbols[symbol_count..], &padded_lengths, 0);
            (symbol_count, code) = (symbol_count + count, code + count);
            self.limits[code_length] = (code << (MAX_CODE_LENGTH - code_length)) as u16;
        }
        if code != 1 << MAX_CODE_LENGTH {
            return None;
        }
        let symbols = _mm512_cvtepu8_epi16(_mm512_castsi512_si256(load_vector(&self.symbols)));
        store_vector(&mut self.bases, look_up_words(&Self::ALPHABET.bases, symbols));
        store_vector(&mut self.extra_bit_counts, look_up_words(&Self::ALPHABET.extra_bit_counts, symbols));
        self.assign_size_tables();
        Some(())
    }

    /// Most prefixes of long codes have only literals of one length, so few of them need a subtable.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi,gfni,bmi1")]
    fn assign_size_tables(&mut self) {
        let get_indexes = |first_index: u16| enumerate_words(first_index);
        let (table, mut unresolved_prefixes) = self.compute_sizes(get_indexes, PREFIX_BIT_COUNT);
        self.size_tables[0] = table;
        let mut prefixes = 0;
        for subtable_index in 0..SUBTABLE_COUNT {
            let Some(entry) = self.size_tables[0].get_mut(unresolved_prefixes.trailing_zeros() as usize) else { break };
            *entry = subtable_index;
            prefixes |= i64::from(unresolved_prefixes.trailing_zeros()) << (8 * subtable_index);
            unresolved_prefixes &= unresolved_prefixes - 1;
        }
        // The low bits of an index of the second table are the subtable, and its high bits are the suffix.
        let prefixes = _mm512_cvtepu8_epi16(_mm256_set1_epi64x(prefixes));
        let get_bits = |first_index: u16| {
            let suffixes = _mm512_srli_epi16::<{ SUBTABLE_COUNT.ilog2() }>(get_indexes(first_index));
            _mm512_or_si512(prefixes, _mm512_slli_epi16::<{ PREFIX_BIT_COUNT as u32 }>(suffixes))
        };
        self.size_tables[1] = self.compute_sizes(get_bits, PREFIX_BIT_COUNT + SUFFIX_BIT_COUNT).0;
    }

    /// Returns a size table for `bit_count` input bits, and the mask of the entries that these do not determine.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi,gfni")]
    fn compute_sizes(&self, get_bits: impl Fn(u16) -> __m512i, bit_count: u16) -> ([u8; TABLE_SIZE], u128) {
        let (mut table, mut unresolved_mask) = ([0; TABLE_SIZE], 0);
        for first_index in (0..TABLE_SIZE).step_by(WORD_COUNT) {
            let first_codes = reverse_codes(get_bits(first_index as u16));
            let last_codes = _mm512_or_si512(first_codes, broadcast_word(0x7fff >> bit_count));
            let code_lengths = self.find_code_lengths(first_codes);
            let literal_mask = self.rank_codes(last_codes, code_lengths).literal_mask;
            let ranks = self.rank_codes(first_codes, code_lengths).ranks;
            let extra_bit_counts = look_up_words(&self.extra_bit_counts, ranks);
            let exceptions = broadcast_word(EXCEPTION_SIZE.into());
            let match_mask = _mm512_cmplt_epu16_mask(extra_bit_counts, exceptions)
                & _mm512_cmple_epu16_mask(code_lengths, broadcast_word(bit_count));
            let match_sizes = _mm512_add_epi16(extra_bit_counts, broadcast_word(Self::ALPHABET.match_offset.into()));
            let sizes = _mm512_mask_add_epi16(exceptions, match_mask, code_lengths, match_sizes);
            let sizes = _mm512_mask_mov_epi16(sizes, literal_mask, code_lengths);
            let sizes = _mm512_add_epi16(sizes, broadcast_word(Self::ALPHABET.size_offset.into()));
            table[first_index..][..WORD_COUNT].copy_from_slice(&narrow_words(sizes));
            let long_code_mask = _mm512_cmpgt_epu16_mask(code_lengths, broadcast_word(bit_count));
            unresolved_mask |= u128::from(long_code_mask & !literal_mask) << first_index;
        }
        (table, unresolved_mask)
    }

    /// Returns the size table entries of the symbols at 64 `bit_positions`, modulo 64, of each 8 bytes of `windows`.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi")]
    pub fn look_up_sizes(&self, windows: __m512i, bit_positions: __m512i) -> __m512i {
        let entries = look_up_bytes(&self.size_tables[0], _mm512_multishift_epi64_epi8(bit_positions, windows));
        let subtable_mask = _mm512_cmplt_epu8_mask(entries, broadcast_byte(SUBTABLE_COUNT));
        let suffix_positions = _mm512_add_epi8(bit_positions, broadcast_byte(SUFFIX_BIT_COUNT as u8));
        let suffixes = _mm512_multishift_epi64_epi8(suffix_positions, windows);
        let indexes = _mm512_or_si512(entries, _mm512_andnot_si512(broadcast_byte(SUBTABLE_COUNT - 1), suffixes));
        _mm512_mask_mov_epi8(entries, subtable_mask, look_up_bytes(&self.size_tables[1], indexes))
    }

    /// Decodes the symbol that starts each word of `bits`.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi,gfni")]
    pub fn decode_symbols(&self, bits: __m512i) -> Symbols {
        let codes = reverse_codes(bits);
        self.rank_codes(codes, self.find_code_lengths(codes))
    }

    /// Returns the values of symbols that are not literals, and their numbers of extra bits, which start `bits`.
    #[inline]
    #[target_feature(enable = "avx512bw")]
    pub fn decode_values(&self, ranks: __m512i, bits: __m512i) -> (__m512i, __m512i) {
        let bit_counts = look_up_words(&self.extra_bit_counts, ranks);
        let extra_values = _mm512_andnot_si512(_mm512_sllv_epi16(broadcast_word(u16::MAX), bit_counts), bits);
        (_mm512_add_epi16(look_up_words(&self.bases, ranks), extra_values), bit_counts)
    }

    /// Returns the kind of the symbol that starts `bits` and its size with its extra bits, unless it is reserved.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi,gfni")]
    pub fn measure_symbol(&self, bits: u64) -> Option<(SymbolKind, usize)> {
        let symbols = self.decode_symbols(broadcast_word(bits as u16));
        let code_length = usize::from(_mm512_cvtsi512_si32(symbols.code_lengths) as u16);
        let rank = usize::from(_mm512_cvtsi512_si32(symbols.ranks) as u16);
        if symbols.literal_mask != 0 {
            return Some((SymbolKind::Literal, code_length));
        }
        match self.extra_bit_counts[rank] {
            count if count < EXCEPTION_SIZE.into() => Some((SymbolKind::Match, code_length + usize::from(count))),
            _ => (self.symbols[rank] == 0).then_some((SymbolKind::EndOfBlock, code_length)),
        }
    }

    /// Returns the literal for the rank in each word, in the word's low byte.
    #[inline]
    #[target_feature(enable = "avx512bw,avx512vbmi")]
    pub fn look_up_literals(&self, ranks: __m512i) -> __m512i {
        let (low, high) = (look_up_bytes(&self.literals, ranks), look_up_bytes(&self.literals[TABLE_SIZE..], ranks));
        _mm512_mask_mov_epi8(low, _mm512_movepi8_mask(ranks), high)
    }

    /// Finds the length of the code that starts each of `codes` by a search in two steps of three comparisons.
    #[inline]
    #[target_feature(enable = "avx512bw")]
    fn find_code_lengths(&self, codes: __m512i) -> __m512i {
        let mut code_lengths = broadcast_word(1);
        for step in [4, 1] {
            let first_lengths = code_lengths;
            for offset in [step, 2 * step, 3 * step] {
                let mask = _mm512_cmpge_epu16_mask(codes, look_up_words(&self.limits[offset - 1..], first_lengths));
                code_lengths = _mm512_mask_add_epi16(code_lengths, mask, code_lengths, broadcast_word(step as u16));
            }
        }
        code_lengths
    }

    #[inline]
    #[target_feature(enable = "avx512bw")]
    fn rank_codes(&self, codes: __m512i, code_lengths: __m512i) -> Symbols {
        let codes = _mm512_srlv_epi16(codes, _mm512_sub_epi16(broadcast_word(MAX_CODE_LENGTH as u16), code_lengths));
        let literal_ends = look_up_words(&self.literal_ends, code_lengths);
        let literal_mask = if LITERAL_COUNT > 0 { _mm512_cmplt_epu16_mask(codes, literal_ends) } else { 0 };
        let literal_offsets = look_up_words(&self.literal_offsets, code_lengths);
        let symbol_offsets = look_up_words(&self.symbol_offsets, code_lengths);
        let ranks = _mm512_add_epi16(codes, _mm512_mask_mov_epi16(symbol_offsets, literal_mask, literal_offsets));
        Symbols { code_lengths, literal_mask, ranks }
    }
}

/// Reverses the low 15 bits of each word, because a Huffman code is stored from its most significant bit on.
#[inline]
#[target_feature(enable = "avx512bw,gfni")]
fn reverse_codes(bits: __m512i) -> __m512i {
    let bytes = _mm512_gf2p8affine_epi64_epi8::<0>(bits, _mm512_set1_epi64(0x8040_2010_0804_0201u64 as i64));
    _mm512_srli_epi16::<1>(_mm512_shuffle_epi8(bytes, _mm512_xor_si512(enumerate_bytes(0), broadcast_byte(1))))
}
