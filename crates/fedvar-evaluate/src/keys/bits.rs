//! Streams of bits, least significant first.

use fedvar_genome::varint::{read_varint_u32, write_varint};

/// A Rice code whose quotient would be this or more is written as that many zeros and the whole value.
pub(super) const MAX_QUOTIENT: u32 = 24;
const WHOLE_VALUE_WIDTH: u32 = 56;
pub(super) const PEEK_WIDTH: u32 = 56;

#[derive(Default)]
pub(super) struct BitWriter {
    bytes: Vec<u8>,
    bits: u64,
    /// Below 8 between calls.
    bit_count: u32,
}

impl BitWriter {
    /// `value` has at most `width` bits, and `width` is at most 56.
    pub fn write_bits(&mut self, value: u64, width: u32) {
        (self.bits, self.bit_count) = (self.bits | value << self.bit_count, self.bit_count + width);
        while self.bit_count >= 8 {
            self.bytes.push(self.bits as u8);
            (self.bits, self.bit_count) = (self.bits >> 8, self.bit_count - 8);
        }
    }

    /// Writes `value >> width` in unary, and then the low `width` bits.
    pub fn write_rice(&mut self, value: u64, width: u32) {
        match u32::try_from(value >> width) {
            Ok(quotient @ ..MAX_QUOTIENT) => {
                self.write_bits(1 << quotient, quotient + 1);
                self.write_bits(value & ((1 << width) - 1), width);
            }
            _ => {
                self.write_bits(0, MAX_QUOTIENT);
                self.write_bits(value, WHOLE_VALUE_WIDTH);
            }
        }
    }

    pub fn finish(mut self) -> Vec<u8> {
        self.write_bits(0, 7);
        self.bytes
    }
}

/// Its reads return `None` at the end of the input.
#[derive(Clone, Copy)]
pub(super) struct BitReader<'a> {
    bytes: &'a [u8],
    bit_offset: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, bit_offset: 0 }
    }

    /// Returns at least the next [`PEEK_WIDTH`] bits, with zeros after the end.
    #[inline(always)]
    pub fn peek_bits(&self) -> u64 {
        let bytes = &self.bytes[self.bit_offset / 8..];
        let word = match bytes.first_chunk() {
            Some(&word) => u64::from_le_bytes(word),
            None => bytes.iter().rev().fold(0, |word, &byte| word << 8 | u64::from(byte)),
        };
        word >> (self.bit_offset % 8)
    }

    #[inline(always)]
    pub fn skip_bits(&mut self, bit_count: usize) -> Option<()> {
        self.bit_offset = self.bit_offset.checked_add(bit_count).filter(|&offset| offset <= 8 * self.bytes.len())?;
        Some(())
    }

    /// `width` is at most 56.
    #[inline(always)]
    pub fn read_bits(&mut self, width: u32) -> Option<u64> {
        let value = self.peek_bits() & ((1 << width) - 1);
        self.skip_bits(width as usize).map(|()| value)
    }

    #[inline(always)]
    pub fn read_rice(&mut self, width: u32) -> Option<u64> {
        let quotient = self.peek_bits().trailing_zeros();
        if quotient >= MAX_QUOTIENT {
            self.skip_bits(MAX_QUOTIENT as usize)?;
            return self.read_bits(WHOLE_VALUE_WIDTH);
        }
        self.skip_bits(quotient as usize + 1)?;
        Some(u64::from(quotient) << width | self.read_bits(width)?)
    }
}

/// Numbers of equal width, each of which is read without the others.
#[derive(Clone, Copy)]
pub(super) struct PackedArray<'a> {
    /// They can continue after the array.
    bytes: &'a [u8],
    width: u32,
    pub length: usize,
}

impl<'a> PackedArray<'a> {
    /// Appends the length, the width and the bits. Each of `values` has at most 56 bits.
    pub fn encode(values: &[u64], output: &mut Vec<u8>) {
        let width = values.iter().max().map_or(0, |&value| u64::BITS - value.leading_zeros());
        let mut writer = BitWriter::default();
        values.iter().for_each(|&value| writer.write_bits(value, width));
        write_varint(values.len() as u64, output);
        output.push(width as u8);
        output.extend(writer.finish());
    }

    /// Advances `input` past the array.
    #[inline]
    pub fn parse(input: &mut &'a [u8]) -> Option<Self> {
        let length = read_varint_u32(input)? as usize;
        let width = u32::from(*input.split_off_first().filter(|&&width| u32::from(width) <= PEEK_WIDTH)?);
        let bytes = *input;
        input.split_off(..(length * width as usize).div_ceil(8))?;
        Some(Self { bytes, width, length })
    }

    #[inline(always)]
    pub fn get_value(&self, index: usize) -> Option<u64> {
        let reader = BitReader { bytes: self.bytes, bit_offset: index.wrapping_mul(self.width as usize) };
        (index < self.length).then(|| reader.peek_bits() & ((1 << self.width) - 1))
    }
}
