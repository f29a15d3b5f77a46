//! The binary encodings: a compact one (postcard), and one with field names (MessagePack) for types that evolve.

use std::io::{self, BufWriter, Write};

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, thiserror::Error)]
#[error("cannot decode {type_name}: {cause}")]
pub struct DecodeError {
    type_name: &'static str,
    cause: String,
}

impl DecodeError {
    fn new<T>(cause: impl ToString) -> Self {
        Self { type_name: std::any::type_name::<T>(), cause: cause.to_string() }
    }
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_after(Vec::new(), value)
}

/// Returns `prefix` followed by the encoding of `value`.
///
/// # Panics
/// If `T` serializes a sequence of unknown length, which postcard cannot encode.
pub fn encode_after<T: Serialize + ?Sized>(mut prefix: Vec<u8>, value: &T) -> Vec<u8> {
    postcard::to_extend(value, &mut prefix).expect("every sequence has a known length");
    prefix
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(DecodeError::new::<T>)
}

/// Decodes the first value in `bytes` and ignores the rest.
pub fn decode_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes(bytes).map_err(DecodeError::new::<T>)
}

/// Decodes the first value in `bytes`, and returns the rest too.
pub fn split_prefix<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), DecodeError> {
    postcard::take_from_bytes(bytes).map_err(DecodeError::new::<T>)
}

/// Encodes the names of fields and variants too. A reader ignores unknown fields, and fills in those with
/// `#[serde(default)]`.
pub fn encode_named<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    rmp_serde::to_vec_named(value).expect("writing to a vector cannot fail")
}

/// Writes the result of [`encode_named`] without holding it in memory.
pub fn write_named<T: Serialize + ?Sized>(output: impl Write, value: &T) -> io::Result<()> {
    let mut output = BufWriter::new(output);
    rmp_serde::encode::write_named(&mut output, value).map_err(io::Error::other)?;
    output.flush()
}

pub fn decode_named<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    rmp_serde::from_slice(bytes).map_err(DecodeError::new::<T>)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    /// The fastest. A type can gain only variants at its end.
    Compact,
    /// A type can gain and lose fields.
    Named,
}

impl Encoding {
    /// Returns `prefix` followed by the encoding of `value`.
    pub fn encode_after<T: Serialize + ?Sized>(self, mut prefix: Vec<u8>, value: &T) -> Vec<u8> {
        match self {
            Self::Compact => encode_after(prefix, value),
            Self::Named => {
                rmp_serde::encode::write_named(&mut prefix, value).expect("writing to a vector cannot fail");
                prefix
            }
        }
    }

    pub fn decode<'a, T: Deserialize<'a>>(self, bytes: &'a [u8]) -> Result<T, DecodeError> {
        match self {
            Self::Compact => decode(bytes),
            Self::Named => decode_named(bytes),
        }
    }
}

/// Decodes the compact encoding of `Frozen`, and converts the value to `T` by its field names.
pub fn upgrade<Frozen: Serialize + DeserializeOwned, T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    decode_named(&encode_named(&decode::<Frozen>(bytes)?))
}
