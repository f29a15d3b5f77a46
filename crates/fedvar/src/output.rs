//! Standard output, and option values that the API names.

use std::io::{self, Write};

use anyhow::Result;
use serde::Serialize;
use serde::de::{DeserializeOwned, IntoDeserializer};

/// A reader that has closed its pipe, such as `head`, is not an error.
pub fn print_text(text: &str) -> Result<()> {
    match io::stdout().write_all(text.as_bytes()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => Ok(result?),
    }
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_text(&(serde_json::to_string_pretty(value)? + "\n"))
}

/// Parses an option value as the API spells it.
pub fn parse_api_name<T: DeserializeOwned>(text: &str) -> Result<T, serde::de::value::Error> {
    T::deserialize(text.into_deserializer())
}
