//! The checksums of temporary files. A damaged one would otherwise become a valid summary with other calls.

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn verify_checksum(content: &[u8], expected_checksum: u32) -> Result<()> {
    ensure!(crc32fast::hash(content) == expected_checksum, "it is damaged: a checksum differs");
    Ok(())
}

pub fn encode_with_checksum(value: &impl Serialize) -> Result<Vec<u8>> {
    let mut bytes = postcard::to_vec(value)?;
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    Ok(bytes)
}

pub fn decode_with_checksum<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let (content, checksum) = bytes.split_last_chunk().context("it is truncated")?;
    verify_checksum(content, u32::from_le_bytes(*checksum))?;
    Ok(postcard::from_bytes(content)?)
}
