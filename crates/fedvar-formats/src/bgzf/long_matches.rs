//! A DEFLATE decoder (RFC 1951) for blocks that consist of long matches, as GT-only files do.
//!
//! libdeflate advances a match with a distance of 4 (`\t0/0`) by 4 bytes for each store. This decoder
//! broadcasts the pattern and advances by 32. It is only an accelerator: the caller verifies the CRC32 of
//! its output, and leaves every failure to libdeflate. See `journal/decode-speed.md`.

use std::ops::Range;

const VECTOR_SIZE: usize = 32;
/// A copy writes whole steps of this size.
const STEP_SIZE: usize = 4 * VECTOR_SIZE;
const MAX_MATCH_LENGTH: usize = 258;
const MAX_CODE_LENGTH: usize = 15;
const END_OF_BLOCK: usize = 256;
const LITERAL_SYMBOL_COUNT: usize = 288;
const DISTANCE_SYMBOL_COUNT: usize = 32;
const CODE_LENGTH_ORDER: [usize; 19] = [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];

/// The meaning of a symbol, and in a table also its code length.
#[derive(Clone, Copy, Default)]
#[repr(C, align(4))]
struct Entry {
    /// The bits of the code and of the extra value. It is 0 in a table slot whose code is longer than the index.
    bit_count: u8,
    code_length: u8,
    base: u16,
}

impl Entry {
    const fn new(base: u16, extra_bit_count: u8) -> Self {
        Self { bit_count: extra_bit_count, code_length: 0, base }
    }

    fn with_code_length(self, code_length: u8) -> Self {
        Self { bit_count: self.bit_count + code_length, code_length, ..self }
    }
}

/// A literal decodes to itself, and a length to `END_OF_BLOCK + length`. The reserved symbols end a block.
const LITERAL_ENTRIES: [Entry; LITERAL_SYMBOL_COUNT] = {
    let (mut entries, mut symbol) = (build_entries(END_OF_BLOCK + 1..285, END_OF_BLOCK as u16 + 3, 4), 0);
    while symbol <= END_OF_BLOCK {
        entries[symbol] = Entry::new(symbol as u16, 0);
        symbol += 1;
    }
    entries[285] = Entry::new((END_OF_BLOCK + MAX_MATCH_LENGTH) as u16, 0);
    (entries[286], entries[287]) = (entries[END_OF_BLOCK], entries[END_OF_BLOCK]);
    entries
};
/// The reserved symbols decode to 0.
const DISTANCE_ENTRIES: [Entry; DISTANCE_SYMBOL_COUNT] = build_entries(0..30, 1, 2);

/// After the first two groups of `group_size` of the `symbols`, each group has one more extra bit.
const fn build_entries<const N: usize>(symbols: Range<usize>, mut base: u16, group_size: usize) -> [Entry; N] {
    let (mut entries, mut symbol) = ([Entry::new(0, 0); N], symbols.start);
    while symbol < symbols.end {
        let extra_bit_count = ((symbol - symbols.start) / group_size).saturating_sub(1) as u8;
        entries[symbol] = Entry::new(base, extra_bit_count);
        base += 1 << extra_bit_count;
        symbol += 1;
    }
    entries
}

struct BitReader<'a> {
    input: &'a [u8],
    /// The number of bits consumed.
    position: usize,
    /// The bits from `position` on.
    bits: u64,
}

impl BitReader<'_> {
    /// Makes 57 bits available, which is enough for a length and a distance. Zeros follow the input.
    #[inline(always)]
    fn refill(&mut self) -> Option<()> {
        let bytes = self.input.get(self.position / 8..)?;
        let word = match bytes.first_chunk() {
            Some(&word) => u64::from_le_bytes(word),
            None => bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        self.bits = word >> (self.position % 8);
        Some(())
    }

    #[inline(always)]
    fn read_bits(&mut self, bit_count: u8) -> usize {
        let value = self.bits & ((1 << bit_count) - 1);
        self.bits >>= bit_count;
        self.position += usize::from(bit_count);
        value as usize
    }
}

/// A canonical Huffman code with a table of `N` entries. The table is small, because a block has few symbols.
struct HuffmanCode<const N: usize> {
    /// By the next input bits.
    table: [Entry; N],
    /// The codes that the table cannot hold, each with its reversed bits.
    long_codes: Vec<(u16, Entry)>,
}

impl<const N: usize> HuffmanCode<N> {
    fn new() -> Self {
        Self { table: [Entry::default(); N], long_codes: Vec::new() }
    }

    /// Sets the code. `entries` are in the order of their symbols, and have non-zero code lengths.
    #[inline(always)]
    fn assign(&mut self, entries: impl Iterator<Item = Entry> + Clone) {
        let (mut counts, mut next_codes) = ([0u32; MAX_CODE_LENGTH + 1], [0u32; MAX_CODE_LENGTH + 1]);
        entries.clone().for_each(|entry| counts[usize::from(entry.code_length)] += 1);
        for length in 1..MAX_CODE_LENGTH {
            next_codes[length + 1] = (next_codes[length] + counts[length]) << 1;
        }
        self.table.fill(Entry::default());
        self.long_codes.clear();
        for entry in entries {
            let length = usize::from(entry.code_length);
            let mut index = (next_codes[length].reverse_bits() >> (32 - length)) as usize;
            next_codes[length] += 1;
            if 1 << length > N {
                self.long_codes.push((index as u16, entry));
                continue;
            }
            while index < N {
                self.table[index] = entry;
                index += 1 << length;
            }
        }
    }

    /// Reads a symbol and its extra bits, and returns their value.
    #[inline(always)]
    fn read_value(&self, reader: &mut BitReader<'_>) -> Option<usize> {
        let mut entry = self.table[reader.bits as usize % N];
        if entry.bit_count == 0 {
            entry = self.find_long_code(reader.bits as u16)?;
        }
        Some(usize::from(entry.base) + (reader.read_bits(entry.bit_count) >> entry.code_length))
    }

    #[cold]
    fn find_long_code(&self, bits: u16) -> Option<Entry> {
        self.long_codes
            .iter()
            .find(|(code, entry)| bits & ((1 << entry.code_length) - 1) == *code)
            .map(|&(_, entry)| entry)
    }
}

struct BlockCodes {
    literals: HuffmanCode<1024>,
    distances: HuffmanCode<256>,
}

impl BlockCodes {
    fn assign_fixed_codes(&mut self) {
        let add_length = |(symbol, entry): (usize, &Entry)| match symbol {
            144..256 => entry.with_code_length(9),
            256..280 => entry.with_code_length(7),
            _ => entry.with_code_length(8),
        };
        self.literals.assign(LITERAL_ENTRIES.iter().enumerate().map(add_length));
        self.distances.assign(DISTANCE_ENTRIES.iter().map(|entry| entry.with_code_length(5)));
    }

    #[inline(always)]
    fn read_dynamic_codes(&mut self, reader: &mut BitReader<'_>) -> Option<()> {
        let (literal_count, distance_count) = (257 + reader.read_bits(5), 1 + reader.read_bits(5));
        let (length_count, mut lengths) = (4 + reader.read_bits(4), [0; CODE_LENGTH_ORDER.len()]);
        reader.refill()?;
        CODE_LENGTH_ORDER[..length_count].iter().for_each(|&symbol| lengths[symbol] = reader.read_bits(3) as u8);
        let (mut length_code, lengths) =
            (HuffmanCode::<128>::new(), (0..).zip(lengths).filter(|&(_, length)| length > 0));
        length_code.assign(lengths.map(|(symbol, length)| Entry::new(symbol, 0).with_code_length(length)));
        // The entries of the literal symbols that have a code, then those of the distance symbols.
        let mut entries = [Entry::default(); LITERAL_SYMBOL_COUNT + DISTANCE_SYMBOL_COUNT];
        let (mut entry_count, mut literal_entry_count, mut symbol, mut length) = (0, 0, 0, 0);
        while symbol < literal_count + distance_count {
            reader.refill()?;
            let repeat_count;
            (length, repeat_count) = match length_code.read_value(reader)? {
                16 => (length, 3 + reader.read_bits(2)),
                17 => (0, 3 + reader.read_bits(3)),
                18 => (0, 11 + reader.read_bits(7)),
                length => (length as u8, 1),
            };
            for symbol in (symbol..symbol + repeat_count).take_while(|_| length > 0) {
                let entry = if symbol < literal_count {
                    &LITERAL_ENTRIES[symbol]
                } else {
                    DISTANCE_ENTRIES.get(symbol - literal_count)?
                };
                entries[entry_count] = entry.with_code_length(length);
                entry_count += 1;
                literal_entry_count += usize::from(symbol < literal_count);
            }
            symbol += repeat_count;
        }
        self.literals.assign(entries[..literal_entry_count].iter().copied());
        self.distances.assign(entries[literal_entry_count..entry_count].iter().copied());
        Some(())
    }
}

/// Copies a match to `output[position..]`. It can overwrite bytes after the match.
#[inline(always)]
fn copy_match(output: &mut [u8], position: usize, distance: usize, length: usize) -> Option<()> {
    let window = output.get_mut(position.checked_sub(distance).filter(|_| distance > 0)?..)?;
    let padded_length = length.next_multiple_of(STEP_SIZE);
    let Some(window) = window.get_mut(..distance + padded_length + VECTOR_SIZE) else {
        let (window, mut end) = (window.get_mut(..distance + length)?, distance);
        while end < window.len() {
            window.copy_within(..end.min(window.len() - end), end);
            end *= 2;
        }
        return Some(());
    };
    let (source, target) = window.split_at_mut(distance);
    let steps = target[..padded_length].as_chunks_mut::<STEP_SIZE>().0;
    let mut repeat_word = |word: [u8; 4]| steps.iter_mut().for_each(|step| step.as_chunks_mut().0.fill(word));
    match *source {
        [first, second, third, fourth] => repeat_word([first, second, third, fourth]),
        [first, second] => repeat_word([first, second, first, second]),
        [byte] => repeat_word([byte; 4]),
        _ if distance >= STEP_SIZE => {
            (0..padded_length)
                .step_by(STEP_SIZE)
                .for_each(|start| window.copy_within(start..start + STEP_SIZE, start + distance));
        }
        _ => {
            // A copy of one vector makes at least `period` more bytes valid, and a multiple of a period is a period.
            let (mut period, mut end) = (distance, distance);
            while end < distance + length {
                window.copy_within(end - period..end - period + VECTOR_SIZE, end);
                end += period.min(VECTOR_SIZE);
                period <<= u32::from(period < VECTOR_SIZE);
            }
        }
    }
    Some(())
}

#[inline(always)]
fn inflate_portably(payload: &[u8], output: &mut [u8]) -> Option<()> {
    let (mut reader, mut position) = (BitReader { input: payload, position: 0, bits: 0 }, 0);
    let mut codes = BlockCodes { literals: HuffmanCode::new(), distances: HuffmanCode::new() };
    loop {
        reader.refill()?;
        let is_last_block = reader.read_bits(1) == 1;
        match reader.read_bits(2) {
            1 => codes.assign_fixed_codes(),
            2 => codes.read_dynamic_codes(&mut reader)?,
            _ => return None,
        }
        loop {
            reader.refill()?;
            let (token_bits, token_start) = (reader.bits, reader.position);
            match codes.literals.read_value(&mut reader)? {
                literal @ ..END_OF_BLOCK => {
                    *output.get_mut(position)? = literal as u8;
                    position += 1;
                }
                END_OF_BLOCK => break,
                value => {
                    let (mut length, distance) = (value - END_OF_BLOCK, codes.distances.read_value(&mut reader)?);
                    // Equal bits are an equal match, and consecutive matches with one distance are one long match.
                    let token_size = reader.position - token_start;
                    while length >= MAX_MATCH_LENGTH && length < output.len() {
                        reader.refill()?;
                        if (reader.bits ^ token_bits) << (64 - token_size) != 0 {
                            break;
                        }
                        reader.position += token_size;
                        length += MAX_MATCH_LENGTH;
                    }
                    copy_match(output, position, distance, length)?;
                    position += length;
                }
            }
        }
        if is_last_block {
            return (position == output.len()).then_some(());
        }
    }
}

/// Fills `output` exactly, or returns `None` if `payload` is invalid or has an uncompressed block.
pub(super) fn inflate(payload: &[u8], output: &mut [u8]) -> Option<()> {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") && is_x86_feature_detected!("bmi2") {
        #[target_feature(enable = "avx2,bmi2")]
        fn inflate_with_avx2(payload: &[u8], output: &mut [u8]) -> Option<()> {
            inflate_portably(payload, output)
        }
        // SAFETY: the CPU supports AVX2 and BMI2.
        return unsafe { inflate_with_avx2(payload, output) };
    }
    inflate_portably(payload, output)
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use crate::bgzf::{Block, MAX_DATA_SIZE, compress_block};

    #[test]
    fn output_equals_the_input_of_libdeflate() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        for _ in 0..300 {
            let (size, mut data) = (random.random_range(600..=MAX_DATA_SIZE) >> random.random_range(0..3), Vec::new());
            let (max_period, max_literal) = (1 << random.random_range(0..10), random.random_range(1..=255));
            while data.len() < size {
                let period = random.random_range(1..=max_period);
                let pattern: Vec<u8> =
                    (0..period).map(|_| random.random_range(0..=max_literal) / random.random_range(1..30)).collect();
                data.extend(pattern.repeat(random.random_range(3..100)));
            }
            let (mut block, mut output) = (Vec::new(), vec![0; size]);
            compress_block(&data[..size], random.random_range(1..=12), &mut block);
            assert_eq!(super::inflate(Block::parse(&block, 0).unwrap().unwrap().payload, &mut output), Some(()));
            assert!(output == data[..size]);
        }
    }
}
