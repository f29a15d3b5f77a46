//! Compares the decoder with libdeflate.

use std::cmp::Reverse;

use libdeflater::{CompressionLvl, Compressor, Decompressor};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::super::huffman::{DISTANCE_ENTRIES, END_OF_BLOCK, LENGTH_SYMBOL_ORDER, LITERAL_ENTRIES, MAX_CODE_LENGTH};
use super::VectorDecoder;
use crate::bgzf::{MAX_BLOCK_SIZE, PADDED_BLOCK_SIZE};

/// The code and its length, by symbol.
type Code = Vec<(u16, u8)>;

/// Writes valid streams that no compressor would: any complete codes, whose long codes are as frequent as short ones.
#[derive(Default)]
struct RandomStream {
    payload: Vec<u8>,
    bit_count: usize,
    data_size: usize,
}

impl RandomStream {
    /// Returns a payload that decodes to `data_size` bytes.
    fn create_payload(random: &mut ChaCha8Rng, data_size: usize) -> Vec<u8> {
        let mut stream = Self::default();
        loop {
            let end = data_size.min(stream.data_size + (random.random_range(0..1 << 16) >> random.random_range(0..17)));
            stream.write_bits(u16::from(end == data_size), 1);
            match random.random_range(0..8) {
                0 => stream.write_stored_block(random, end),
                1 => stream.write_fixed_block(random, end),
                _ => {
                    let required_symbols = [END_OF_BLOCK, random.random_range(0..END_OF_BLOCK)];
                    let literal_lengths = create_code_lengths(random, 286, &required_symbols);
                    let distance_lengths = create_code_lengths(random, 30, &[]);
                    stream.write_dynamic_block(random, &literal_lengths, &distance_lengths, end);
                }
            }
            if end == data_size {
                return stream.payload;
            }
        }
    }

    fn write_bits(&mut self, bits: u16, bit_count: u16) {
        for index in 0..bit_count {
            self.payload.resize(self.bit_count / 8 + 1, 0);
            self.payload[self.bit_count / 8] |= ((bits >> index & 1) as u8) << (self.bit_count % 8);
            self.bit_count += 1;
        }
    }

    fn write_code(&mut self, (code, code_length): (u16, u8)) {
        self.write_bits(code.reverse_bits() >> (16 - code_length), code_length.into());
    }

    fn write_stored_block(&mut self, random: &mut ChaCha8Rng, end: usize) {
        self.write_bits(0, 2);
        let size = (end - self.data_size) as u16;
        self.payload.extend([size.to_le_bytes(), (!size).to_le_bytes()].as_flattened());
        self.payload.extend((0..size).map(|_| random.random::<u8>()));
        (self.bit_count, self.data_size) = (8 * self.payload.len(), end);
    }

    fn write_fixed_block(&mut self, random: &mut ChaCha8Rng, end: usize) {
        self.write_bits(1, 2);
        self.write_tokens(random, &[&[8; 144][..], &[9; 112], &[7; 24], &[8; 8]].concat(), &[5; 32], end);
    }

    fn write_dynamic_block(
        &mut self,
        random: &mut ChaCha8Rng,
        literal_lengths: &[u8],
        distance_lengths: &[u8],
        end: usize,
    ) {
        for (bits, bit_count) in [(2, 2), (286 - 257, 5), (30 - 1, 5), (19 - 4, 4)] {
            self.write_bits(bits, bit_count);
        }
        LENGTH_SYMBOL_ORDER.iter().for_each(|&symbol| self.write_bits(if symbol < 16 { 4 } else { 0 }, 3));
        literal_lengths.iter().chain(distance_lengths).for_each(|&length| self.write_code((length.into(), 4)));
        self.write_tokens(random, literal_lengths, distance_lengths, end);
    }

    /// Writes tokens until the data has `end` bytes, and the end of the block.
    fn write_tokens(&mut self, random: &mut ChaCha8Rng, literal_lengths: &[u8], distance_lengths: &[u8], end: usize) {
        let (literal_code, distance_code) = (assign_codes(literal_lengths), assign_codes(distance_lengths));
        let list_symbols = |code: &Code, symbols: std::ops::Range<usize>| -> Vec<usize> {
            symbols.filter(|&symbol| code[symbol].1 > 0).collect()
        };
        let (mut literals, mut lengths) = (list_symbols(&literal_code, 0..256), list_symbols(&literal_code, 257..286));
        let mut distances = list_symbols(&distance_code, 0..30);
        // Only the longest codes give tokens of up to 48 bits.
        if random.random_bool(0.3) {
            for (symbols, code) in [(&mut lengths, &literal_code), (&mut distances, &distance_code)] {
                symbols.sort_by_key(|&symbol| Reverse(code[symbol].1));
                symbols.truncate(3);
            }
        }
        // Only the shortest codes give more than 16 tokens in 64 bits.
        literals.sort_by_key(|&symbol| literal_lengths[symbol]);
        literals.truncate(*[2, 256].choose(random).unwrap());
        let match_probability = *[0.0, 0.02, 0.3, 1.0].choose(random).unwrap();
        let mut distance = (0, 0, 0, usize::MAX);
        while self.data_size < end {
            let choose_value = |random: &mut ChaCha8Rng, symbol: usize, (base, bit_count): (u16, u16)| {
                let extra_value = random.random_range(0..1 << bit_count);
                (symbol, extra_value, bit_count, usize::from(base + extra_value))
            };
            if distance.3 > self.data_size || random.random_bool(0.7) {
                let symbol = *distances.choose(random).unwrap();
                distance = choose_value(random, symbol, DISTANCE_ENTRIES[symbol].get_value_range().unwrap());
            }
            let length = lengths.choose(random).copied().filter(|_| random.random_bool(match_probability));
            let length =
                length.map(|symbol| choose_value(random, symbol, LITERAL_ENTRIES[symbol].get_value_range().unwrap()));
            let Some(length) = length.filter(|length| self.data_size + length.3 <= end && distance.3 <= self.data_size)
            else {
                self.write_code(literal_code[*literals.choose(random).unwrap()]);
                self.data_size += 1;
                continue;
            };
            for (code, (symbol, extra_value, bit_count, _)) in [(&literal_code, length), (&distance_code, distance)] {
                self.write_code(code[symbol]);
                self.write_bits(extra_value, bit_count);
            }
            self.data_size += length.3;
        }
        self.write_code(literal_code[END_OF_BLOCK]);
    }
}

/// Returns the lengths of a complete code for a random subset of the symbols, which includes `required_symbols`.
fn create_code_lengths(random: &mut ChaCha8Rng, symbol_count: usize, required_symbols: &[usize]) -> Vec<u8> {
    let code_count = (random.random_range(0..=symbol_count) >> random.random_range(0..4)).max(2);
    let (mut lengths, deepening_probability) = (vec![1, 1], random.random());
    while lengths.len() < code_count {
        let index = if random.random_bool(deepening_probability) {
            lengths.len() - 1
        } else {
            random.random_range(0..lengths.len())
        };
        if usize::from(lengths[index]) < MAX_CODE_LENGTH {
            lengths[index] += 1;
            lengths.push(lengths[index]);
        }
    }
    lengths.shuffle(random);
    let mut symbols: Vec<usize> = (0..symbol_count).collect();
    symbols.shuffle(random);
    symbols.sort_by_key(|symbol| !required_symbols.contains(symbol));
    let mut code_lengths = vec![0; symbol_count];
    symbols.iter().zip(lengths).for_each(|(&symbol, length)| code_lengths[symbol] = length);
    code_lengths
}

/// Returns the canonical code (RFC 1951, section 3.2.2).
fn assign_codes(code_lengths: &[u8]) -> Code {
    let (mut codes, mut code) = (vec![(0, 0); code_lengths.len()], 0u32);
    for code_length in 1..=MAX_CODE_LENGTH as u8 {
        code *= 2;
        for symbol in (0..code_lengths.len()).filter(|&symbol| code_lengths[symbol] == code_length) {
            codes[symbol] = (code as u16, code_length);
            code += 1;
        }
    }
    codes
}

/// Returns sample columns with runs of equal calls, compressed by libdeflate at a random level.
fn compress_random_calls(random: &mut ChaCha8Rng, data_size: usize) -> Vec<u8> {
    let (mut data, max_depth, max_run_length) =
        (Vec::new(), 1 << random.random_range(0..8), 1 << random.random_range(0..9));
    while data.len() < data_size {
        let depth = random.random_range(0..=max_depth);
        let call = format!("\t0/{}:{depth}:0,{}", u8::from(random.random_bool(0.1)), depth * random.random_range(3..9));
        data.extend(call.repeat(random.random_range(1..=max_run_length)).bytes());
    }
    let mut compressor = Compressor::new(CompressionLvl::new(random.random_range(0..=12)).unwrap());
    let mut payload = vec![0; compressor.deflate_compress_bound(data_size)];
    let payload_size = compressor.deflate_compress(&data[..data_size], &mut payload).unwrap();
    payload[..payload_size].to_vec()
}

fn create_payload(random: &mut ChaCha8Rng, data_size: usize) -> Vec<u8> {
    if random.random_bool(0.7) {
        RandomStream::create_payload(random, data_size)
    } else {
        compress_random_calls(random, data_size)
    }
}

/// Returns the decoded size unless `decoder` rejects `payload`, and requires libdeflate to decode the same data.
fn compare_decoders(decoder: &mut VectorDecoder, payload: &[u8]) -> Option<usize> {
    let (mut output, mut expected) = ([0xaa; PADDED_BLOCK_SIZE], [0; MAX_BLOCK_SIZE]);
    let size = decoder.inflate_payload(payload, &mut output)?;
    assert_eq!(Decompressor::new().deflate_decompress(payload, &mut expected), Ok(size));
    assert!(output[..size] == expected[..size]);
    Some(size)
}

#[test]
#[ignore = "needs AVX-512 VBMI2; scripts/test runs it if the CPU has that"]
fn valid_payload_decodes_as_in_libdeflate() {
    let mut decoder = VectorDecoder::create_if_supported().unwrap();
    let mut random = ChaCha8Rng::seed_from_u64(0);
    for index in 0..1500 {
        let random_size = random.random_range(0..MAX_BLOCK_SIZE) >> random.random_range(0..12);
        let data_size = if index % 5 == 0 { MAX_BLOCK_SIZE } else { random_size };
        let payload = create_payload(&mut random, data_size);
        assert_eq!(compare_decoders(&mut decoder, &payload), Some(data_size), "payload {index}");
    }
}

#[test]
#[ignore = "needs AVX-512 VBMI2; scripts/test runs it if the CPU has that"]
fn tokens_of_the_longest_codes_decode_as_in_libdeflate() {
    let mut decoder = VectorDecoder::create_if_supported().unwrap();
    let mut random = ChaCha8Rng::seed_from_u64(3);
    for index in 0..300 {
        // The symbols with the most extra bits get codes of up to 15 bits, so 32 tokens can exceed 128 bytes.
        let (mut literal_lengths, mut distance_lengths) = ([0; 286], [0; 30]);
        (literal_lengths[0], literal_lengths[END_OF_BLOCK]) = (1, 2);
        for code_lengths in [&mut literal_lengths[271..285], &mut distance_lengths[14..]] {
            code_lengths
                .iter_mut()
                .rev()
                .zip([15].into_iter().chain((1..=15).rev()))
                .for_each(|(entry, length)| *entry = length);
            code_lengths.shuffle(&mut random);
        }
        let mut stream = RandomStream::default();
        stream.write_bits(0, 1);
        stream.write_stored_block(&mut random, MAX_BLOCK_SIZE / 2);
        stream.write_bits(1, 1);
        stream.write_dynamic_block(&mut random, &literal_lengths, &distance_lengths, MAX_BLOCK_SIZE);
        assert_eq!(compare_decoders(&mut decoder, &stream.payload), Some(MAX_BLOCK_SIZE), "payload {index}");
    }
}

#[test]
#[ignore = "needs AVX-512 VBMI2; scripts/test runs it if the CPU has that"]
fn data_above_the_block_size_is_rejected() {
    let mut decoder = VectorDecoder::create_if_supported().unwrap();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for index in 0..100 {
        let payload = create_payload(&mut random, MAX_BLOCK_SIZE + (1 << (index % 17)));
        assert_eq!(compare_decoders(&mut decoder, &payload), None, "payload {index}");
    }
}

#[test]
#[ignore = "needs AVX-512 VBMI2; scripts/test runs it if the CPU has that"]
fn corrupt_payload_is_rejected_or_decodes_as_in_libdeflate() {
    let mut decoder = VectorDecoder::create_if_supported().unwrap();
    let (mut random, mut accepted_count, mut rejected_count) = (ChaCha8Rng::seed_from_u64(2), 0, 0);
    for _ in 0..300 {
        let data_size = random.random_range(0..=MAX_BLOCK_SIZE) >> random.random_range(0..10);
        let valid_payload = create_payload(&mut random, data_size);
        for _ in 0..100 {
            let mut payload = valid_payload.clone();
            let index = random.random_range(0..payload.len()) >> random.random_range(0..8);
            match random.random_range(0..8) {
                0 => payload.truncate(payload.len() - 1 - index),
                1 => payload[index..].fill_with(|| random.random()),
                _ => payload[index] ^= 1 << random.random_range(0..8),
            }
            *if compare_decoders(&mut decoder, &payload).is_some() {
                &mut accepted_count
            } else {
                &mut rejected_count
            } += 1;
        }
    }
    assert!(accepted_count > 3000 && rejected_count > 3000, "{accepted_count} accepted, {rejected_count} rejected");
}
