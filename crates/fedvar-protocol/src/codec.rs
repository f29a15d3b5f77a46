//! The binary encoding (postcard) of messages and stored values.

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
