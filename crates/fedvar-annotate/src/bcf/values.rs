//! The typed vectors of BCF.

use anyhow::{Context, Result, bail};

/// As 32-bit integers. Each narrower type has its two lowest values for them.
pub const MISSING_INTEGER: i32 = i32::MIN;
pub const END_INTEGER: i32 = i32::MIN + 1;
/// The lowest values of each integer type that are no numbers.
pub const RESERVED_COUNT: i32 = 8;
pub const MISSING_FLOAT_BITS: u32 = 0x7f80_0001;
pub const END_FLOAT_BITS: u32 = 0x7f80_0002;
/// In a type byte, the count that stands for a following integer.
const LONG_COUNT: u8 = 15;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValueType {
    Missing = 0,
    Int8 = 1,
    Int16 = 2,
    Int32 = 3,
    Float = 5,
    Character = 7,
}

impl ValueType {
    fn get_size(self) -> usize {
        match self {
            Self::Missing => 0,
            Self::Int8 | Self::Character => 1,
            Self::Int16 => 2,
            Self::Int32 | Self::Float => 4,
        }
    }

    /// Returns the lowest value of an integer type.
    fn get_min_integer(self) -> i32 {
        i32::MIN >> (32 - 8 * self.get_size())
    }
}

#[derive(Clone, Copy)]
pub struct Vector<'a> {
    pub value_type: ValueType,
    pub bytes: &'a [u8],
}

impl<'a> Vector<'a> {
    /// Returns the values of an integer type, up to the end of the vector, or none for another type.
    pub fn iter_integers(self) -> impl Iterator<Item = i32> {
        let is_integer = matches!(self.value_type, ValueType::Int8 | ValueType::Int16 | ValueType::Int32);
        let (value_type, bytes) = if is_integer { (self.value_type, self.bytes) } else { (ValueType::Int8, &[][..]) };
        let decode_value = move |bytes: &[u8]| {
            let value = bytes.iter().fold(0, |value: u32, &byte| value >> 8 | u32::from(byte) << 24);
            let value = value.cast_signed() >> (32 - 8 * bytes.len());
            match value.abs_diff(value_type.get_min_integer()) {
                0 => MISSING_INTEGER,
                1 => END_INTEGER,
                _ => value,
            }
        };
        bytes.chunks(value_type.get_size()).map(decode_value).take_while(|&value| value != END_INTEGER)
    }

    /// Returns the characters without the NUL bytes that pad them.
    pub fn get_text(self) -> &'a [u8] {
        &self.bytes[..memchr::memchr(0, self.bytes).unwrap_or(self.bytes.len())]
    }
}

pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    /// Reads a type and a count, and then `vector_count` vectors of that count.
    pub fn read_vector(&mut self, vector_count: usize) -> Result<Vector<'a>> {
        let type_byte = *self.0.split_off_first().context("a field is truncated")?;
        let value_type = match type_byte & 0xf {
            0 => ValueType::Missing,
            1 => ValueType::Int8,
            2 => ValueType::Int16,
            3 => ValueType::Int32,
            5 => ValueType::Float,
            7 => ValueType::Character,
            code => bail!("a field has the unknown type {code}"),
        };
        let count = if type_byte >> 4 == LONG_COUNT { self.read_index()? } else { (type_byte >> 4).into() };
        let bytes = self.0.split_off(..count as usize * value_type.get_size() * vector_count);
        Ok(Vector { value_type, bytes: bytes.context("a field is truncated")? })
    }

    /// Reads one integer that is not negative.
    pub fn read_index(&mut self) -> Result<u32> {
        let has_one_value = self.0.first().is_some_and(|type_byte| type_byte >> 4 == 1);
        let value = if has_one_value { self.read_vector(1)?.iter_integers().next() } else { None };
        value.and_then(|value| value.try_into().ok()).context("a key or a count is malformed")
    }
}

pub fn write_descriptor(value_type: ValueType, count: usize, output: &mut Vec<u8>) {
    output.push((count.min(LONG_COUNT.into()) as u8) << 4 | value_type as u8);
    if count >= LONG_COUNT.into() {
        write_integers(&[count as i32], 1, output);
    }
}

/// Writes `values`, which are vectors of `count`, in the narrowest type.
pub fn write_integers(values: &[i32], count: usize, output: &mut Vec<u8>) {
    let can_hold = |value_type: &ValueType| {
        let numbers = value_type.get_min_integer() + RESERVED_COUNT..=!value_type.get_min_integer();
        values.iter().all(|&value| value <= END_INTEGER || numbers.contains(&value))
    };
    let value_type = [ValueType::Int8, ValueType::Int16].into_iter().find(can_hold).unwrap_or(ValueType::Int32);
    write_descriptor(if count == 0 { ValueType::Missing } else { value_type }, count, output);
    for &value in values {
        let value = if value <= END_INTEGER { value_type.get_min_integer() + (value - MISSING_INTEGER) } else { value };
        output.extend(&value.to_le_bytes()[..value_type.get_size()]);
    }
}

pub fn write_text(text: &[u8], output: &mut Vec<u8>) {
    write_descriptor(ValueType::Character, text.len(), output);
    output.extend(text);
}
