//! The Huffman codes of a DEFLATE block, and the header that describes them.

use std::hint::select_unpredictable;
use std::ops::Range;

use super::{MAX_PAYLOAD_SIZE, Token};

pub(super) const MAX_CODE_LENGTH: usize = 15;
const MAX_MATCH_LENGTH: usize = 258;
pub(super) const END_OF_BLOCK: usize = 256;
const LITERAL_SYMBOL_COUNT: usize = 288;
const DISTANCE_SYMBOL_COUNT: usize = 32;
pub(super) const LENGTH_SYMBOL_ORDER: [usize; 19] = [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];
/// The symbol that repeats the previous code length.
const REPEAT_SYMBOL: usize = 16;

/// A copy of a payload, read without bounds checks. Arbitrary bytes follow it, so a reader must check where it ends.
pub(super) struct Input([u8; MAX_PAYLOAD_SIZE + 8]);

impl Input {
    pub const fn new() -> Self {
        Self([0; _])
    }

    pub fn assign(&mut self, payload: &[u8]) {
        self.0[..payload.len()].copy_from_slice(payload);
    }

    /// Returns at least 57 bits from `bit_position` on, which is enough for a length and a distance.
    #[inline(always)]
    pub fn peek_bits(&self, bit_position: usize) -> u64 {
        let bytes = self.0[bit_position / 8 % MAX_PAYLOAD_SIZE..].first_chunk().expect("the array has 8 spare bytes");
        u64::from_le_bytes(*bytes) >> (bit_position % 8)
    }
}

/// The meaning of a symbol. Bits 0-5 count the bits of its code and of its extra value, bits 8-11 are its code
/// length, and bits 16-31 are the base that the extra value is added to. The other bits are flags.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Entry(u32);

impl Entry {
    /// The symbol is not part of a token.
    const EXCEPTION_FLAG: u32 = 1 << 6;
    const END_FLAG: u32 = 1 << 14;
    const LENGTH_FLAG: u32 = 1 << 15;
    pub const EMPTY_LITERAL: Self = Self::new(0, 0);
    /// The distance of a literal, which has no bits.
    pub const NO_DISTANCE: Self = Self::new(Token::LITERAL_DISTANCE as usize, 0);
    /// A reserved symbol, or in a table the prefix of a code that is longer than the index.
    const UNRESOLVED: Self = Self(Self::EXCEPTION_FLAG);

    const fn new(base: usize, extra_bit_count: usize) -> Self {
        Self((base << 16 | extra_bit_count) as u32)
    }

    /// Returns the base and the number of extra bits of a symbol without a code, or `None` if it is an exception.
    #[cfg(target_arch = "x86_64")]
    pub const fn get_value_range(self) -> Option<(u16, u16)> {
        if self.0 & Self::EXCEPTION_FLAG == 0 { Some(((self.0 >> 16) as u16, self.0 as u16 % 64)) } else { None }
    }

    #[inline(always)]
    fn with_code_length(self, code_length: u8) -> Self {
        Self(self.0 + 0x101 * u32::from(code_length))
    }

    #[inline(always)]
    fn code_length(self) -> usize {
        (self.0 >> 8) as usize % 32
    }

    #[inline(always)]
    pub fn bit_count(self) -> usize {
        self.0 as usize % 64
    }

    /// Returns the bits of both symbols, or `None` if one of them is an exception.
    #[inline(always)]
    pub fn add_bit_count(self, other: Self) -> Option<usize> {
        let sum = self.0.wrapping_add(other.0) & 0xff;
        (sum < Self::EXCEPTION_FLAG).then_some(sum as usize)
    }

    #[inline(always)]
    pub fn is_length(self) -> bool {
        self.0 & Self::LENGTH_FLAG != 0
    }

    pub fn is_end_of_block(self) -> bool {
        self.0 & Self::END_FLAG != 0
    }

    /// Returns the value of the symbol that starts `bits`.
    #[inline(always)]
    pub fn decode_value(self, bits: u64) -> u16 {
        let symbol_bits = bits as u32 & !(u32::MAX << (self.0 % 32));
        ((self.0 >> 16) + (symbol_bits >> self.code_length())) as u16
    }
}

pub(super) const LITERAL_ENTRIES: [Entry; LITERAL_SYMBOL_COUNT] = {
    let (mut entries, mut symbol) = (build_entries(END_OF_BLOCK + 1..285, 3, 4), 0);
    entries[285] = Entry::new(MAX_MATCH_LENGTH, 0);
    while symbol <= 285 {
        entries[symbol] = match symbol {
            ..END_OF_BLOCK => Entry::new(symbol, 0),
            END_OF_BLOCK => Entry(Entry::EXCEPTION_FLAG | Entry::END_FLAG),
            _ => Entry(entries[symbol].0 | Entry::LENGTH_FLAG),
        };
        symbol += 1;
    }
    entries
};

pub(super) const DISTANCE_ENTRIES: [Entry; DISTANCE_SYMBOL_COUNT] = build_entries(0..30, 1, 2);

/// A value's high byte is a code length or [`REPEAT_SYMBOL`], and its low byte is the number of symbols that have it.
const LENGTH_ENTRIES: [Entry; LENGTH_SYMBOL_ORDER.len()] = {
    let (mut entries, mut symbol) = ([Entry::new(REPEAT_SYMBOL << 8 | 3, 2); _], 0);
    while symbol < REPEAT_SYMBOL {
        entries[symbol] = Entry::new(symbol << 8 | 1, 0);
        symbol += 1;
    }
    (entries[17], entries[18]) = (Entry::new(3, 3), Entry::new(11, 7));
    entries
};

/// After the first two groups of `group_size` of the `symbols`, each group has one more extra bit.
const fn build_entries<const N: usize>(symbols: Range<usize>, mut base: usize, group_size: usize) -> [Entry; N] {
    let (mut entries, mut symbol) = ([Entry::UNRESOLVED; N], symbols.start);
    while symbol < symbols.end {
        let extra_bit_count = ((symbol - symbols.start) / group_size).saturating_sub(1);
        entries[symbol] = Entry::new(base, extra_bit_count);
        base += 1 << extra_bit_count;
        symbol += 1;
    }
    entries
}

/// A canonical Huffman code of at most `S` symbols, with a table of `N` entries.
pub(super) struct HuffmanCode<const S: usize, const N: usize> {
    /// By the next input bits.
    table: [Entry; N],
    /// The symbols in the order of their codes.
    sorted_entries: [Entry; S],
    /// The number of codes of each length.
    code_counts: [u16; MAX_CODE_LENGTH + 1],
}

impl<const S: usize, const N: usize> HuffmanCode<S, N> {
    const fn new() -> Self {
        Self { table: [Entry::UNRESOLVED; _], sorted_entries: [Entry::UNRESOLVED; _], code_counts: [0; _] }
    }

    /// Sets the code from the code length of each of `symbols`, or returns `None` unless the code is complete.
    #[inline(always)]
    fn assign(&mut self, code_lengths: &[u8], symbols: &[Entry; S]) -> Option<()> {
        let (mut entries, mut entry_count) = (*symbols, 0);
        for (&code_length, symbol) in code_lengths.iter().zip(symbols) {
            entries[entry_count] = symbol.with_code_length(code_length);
            entry_count += usize::from(code_length > 0);
        }
        self.code_counts.fill(0);
        entries[..entry_count].iter().for_each(|entry| self.code_counts[entry.code_length()] += 1);
        let (mut offsets, mut offset, mut code_space) = ([0; MAX_CODE_LENGTH + 1], 0, 0);
        for (code_length, count) in self.code_counts.map(usize::from).into_iter().enumerate() {
            offsets[code_length] = offset;
            offset += count;
            code_space += count << (MAX_CODE_LENGTH - code_length);
        }
        if code_space != 1 << MAX_CODE_LENGTH {
            return None;
        }
        for &entry in &entries[..entry_count] {
            let offset = &mut offsets[entry.code_length()];
            self.sorted_entries[*offset] = entry;
            *offset += 1;
        }
        // The table doubles for each code length, which repeats the entries of the shorter codes.
        let mut code = 0u16;
        self.table[0] = Entry::UNRESOLVED;
        for code_length in 1..=N.ilog2() as usize {
            self.table.copy_within(..1 << (code_length - 1), 1 << (code_length - 1));
            for &entry in &self.sorted_entries[offsets[code_length - 1]..offsets[code_length]] {
                self.table[usize::from(code.reverse_bits()) % N] = entry;
                code = code.wrapping_add(1 << (16 - code_length));
            }
        }
        Some(())
    }

    /// Returns the entry of the code that starts `bits`, or an exception if the table cannot hold that code.
    #[inline(always)]
    pub fn get_table_entry(&self, bits: u64) -> Entry {
        self.table[bits as usize % N]
    }

    pub fn set_table_entry(&mut self, bits: u64, entry: Entry) {
        self.table[bits as usize % N] = entry;
    }

    /// Returns the entry of the code that starts `bits`.
    #[inline(always)]
    pub fn find_entry(&self, bits: u64) -> Entry {
        let entry = self.get_table_entry(bits);
        if entry != Entry::UNRESOLVED {
            return entry;
        }
        // `rank` counts from the first code of each length.
        let (mut rank, mut offset) = (0, 0);
        for (bit_index, &count) in self.code_counts[1..].iter().enumerate() {
            rank = rank << 1 | (bits >> bit_index) as usize & 1;
            let Some(next_rank) = rank.checked_sub(count.into()) else { break };
            (rank, offset) = (next_rank, offset + usize::from(count));
        }
        self.sorted_entries[offset + rank]
    }
}

pub(super) struct BlockCodes {
    pub literals: HuffmanCode<LITERAL_SYMBOL_COUNT, 1024>,
    pub distances: HuffmanCode<DISTANCE_SYMBOL_COUNT, 256>,
}

impl BlockCodes {
    pub const fn new() -> Self {
        Self { literals: HuffmanCode::new(), distances: HuffmanCode::new() }
    }

    /// Reads the block type and the codes, and returns the position after them.
    ///
    /// Returns `None` if they are invalid or incomplete, or if the block is uncompressed.
    #[inline(always)]
    pub fn read_header(&mut self, input: &Input, bit_position: usize) -> Option<usize> {
        let mut code_lengths = CodeLengths::new();
        let end_position = code_lengths.read_header(|position| input.peek_bits(position), bit_position)?;
        self.literals.assign(code_lengths.get_literal_lengths(), &LITERAL_ENTRIES)?;
        self.distances.assign(code_lengths.get_distance_lengths(), &DISTANCE_ENTRIES)?;
        Some(end_position)
    }
}

/// The code lengths of the literal and length symbols, followed by those of the distance symbols.
pub(super) struct CodeLengths {
    /// Initially zero, with 8 spare bytes.
    lengths: [u8; LITERAL_SYMBOL_COUNT + DISTANCE_SYMBOL_COUNT + 8],
    literal_count: usize,
    symbol_count: usize,
}

impl CodeLengths {
    pub const fn new() -> Self {
        Self { lengths: [0; _], literal_count: 0, symbol_count: 0 }
    }

    /// Reads the block type and the lengths into a new value, and returns the position after them.
    ///
    /// `peek_bits` returns at least 57 bits from a position on. Returns `None` for an invalid or uncompressed block.
    #[inline(always)]
    pub fn read_header(&mut self, peek_bits: impl Fn(usize) -> u64, bit_position: usize) -> Option<usize> {
        match peek_bits(bit_position) % 4 {
            1 => {
                self.assign_fixed_lengths();
                Some(bit_position + 2)
            }
            2 => self.read_dynamic_lengths(peek_bits, bit_position + 2),
            _ => None,
        }
    }

    /// Returns the code lengths of the literals, the end of the block and the length symbols.
    pub fn get_literal_lengths(&self) -> &[u8] {
        &self.lengths[..self.literal_count]
    }

    pub fn get_distance_lengths(&self) -> &[u8] {
        &self.lengths[self.literal_count..self.symbol_count]
    }

    fn assign_fixed_lengths(&mut self) {
        (self.literal_count, self.symbol_count) = (LITERAL_SYMBOL_COUNT, LITERAL_SYMBOL_COUNT + DISTANCE_SYMBOL_COUNT);
        for (symbols, length) in [(0..144, 8), (144..256, 9), (256..280, 7), (280..288, 8), (288..320, 5)] {
            self.lengths[symbols].fill(length);
        }
    }

    /// Returns the position after the lengths.
    #[inline(always)]
    fn read_dynamic_lengths(&mut self, peek_bits: impl Fn(usize) -> u64, mut bit_position: usize) -> Option<usize> {
        let mut read_bits = |bit_count: usize| {
            bit_position += bit_count;
            peek_bits(bit_position - bit_count) as usize % (1 << bit_count)
        };
        self.literal_count = 257 + read_bits(5);
        self.symbol_count = self.literal_count + 1 + read_bits(5);
        let (length_count, mut lengths) = (4 + read_bits(4), [0; LENGTH_SYMBOL_ORDER.len()]);
        LENGTH_SYMBOL_ORDER[..length_count].iter().for_each(|&symbol| lengths[symbol] = read_bits(3) as u8);
        let mut length_code = HuffmanCode::<_, 128>::new();
        length_code.assign(&lengths, &LENGTH_ENTRIES)?;
        let (mut symbol, mut length) = (0, REPEAT_SYMBOL as u8);
        'symbols: loop {
            // A symbol has at most 14 bits.
            let mut bits = peek_bits(bit_position);
            for _ in 0..4 {
                let entry = length_code.get_table_entry(bits);
                let [repeat_count, next_length] = entry.decode_value(bits).to_le_bytes();
                length = select_unpredictable(usize::from(next_length) == REPEAT_SYMBOL, length, next_length);
                // Only zeros repeat more than 8 times, and the next write covers the excess of this one.
                self.lengths[symbol..][..8].fill(length);
                (bits, bit_position) = (bits >> entry.bit_count(), bit_position + entry.bit_count());
                symbol += usize::from(repeat_count);
                if symbol >= self.symbol_count {
                    break 'symbols;
                }
            }
        }
        // The first symbol has no length to repeat.
        (symbol == self.symbol_count && usize::from(self.lengths[0]) != REPEAT_SYMBOL).then_some(bit_position)
    }
}
