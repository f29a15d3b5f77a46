//! Output to a file or a pipe, and option values that the API names.

use std::fs::Permissions;
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use fedvar_client::{BodySink, ClientError};
use serde::Serialize;
use serde::de::{DeserializeOwned, IntoDeserializer};
use tempfile::NamedTempFile;

use crate::resumable_writer::ResumableWriter;

pub enum Destination {
    StandardOutput(Box<ResumableWriter<io::Stdout>>),
    /// A temporary file, which replaces `path` once it is whole.
    File {
        file: NamedTempFile,
        path: PathBuf,
    },
}

impl Destination {
    pub fn open(path: Option<&Path>) -> Result<Self> {
        let Some(path) = path else { return Ok(Self::StandardOutput(ResumableWriter::new(io::stdout()).into())) };
        let path = std::path::absolute(path)?;
        ensure!(!path.exists() || path.is_file(), "{} is not a regular file", path.display());
        // A patient's file that is replaced must not become readable by others.
        let permissions = path.metadata().map_or(Permissions::from_mode(0o666), |metadata| metadata.permissions());
        let file = tempfile::Builder::new().permissions(permissions).tempfile_in(path.parent().unwrap_or(&path));
        Ok(Self::File { file: file.with_context(|| format!("cannot create {}", path.display()))?, path })
    }

    /// A reader that has closed its pipe, such as `head`, is not an error.
    pub fn write_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        match self.get_sink().write_chunk(bytes) {
            Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            result => Ok(result?),
        }
    }

    pub fn get_sink(&mut self) -> &mut dyn BodySink {
        match self {
            Self::File { file, .. } => file.as_file_mut(),
            Self::StandardOutput(writer) => &mut **writer,
        }
    }

    /// Checks the `result` of a download into [`Self::get_sink`].
    pub fn check_download(&self, result: Result<(), ClientError>) -> Result<()> {
        match (result, self) {
            (Err(ClientError::Output(error)), _) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
            (Ok(()), Self::StandardOutput(writer)) => Ok(writer.check_repetition()?),
            (result, _) => Ok(result?),
        }
    }

    pub fn finish(self) -> Result<()> {
        if let Self::File { file, path } = self {
            fedvar_process::replace_file(file, &path).with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(())
    }
}

pub fn print_text(text: &str) -> Result<()> {
    Destination::open(None)?.write_bytes(text.as_bytes())
}

pub fn print_json(value: &impl Serialize) -> Result<()> {
    print_text(&(serde_json::to_string_pretty(value)? + "\n"))
}

/// An invalid command line that the argument parser accepts. It has the parser's exit code.
#[derive(Debug, thiserror::Error)]
#[error("{0:#}")]
pub struct UsageError(pub anyhow::Error);

/// Parses an option value as the API spells it.
pub fn parse_api_name<T: DeserializeOwned>(text: &str) -> Result<T, serde::de::value::Error> {
    T::deserialize(text.into_deserializer())
}

/// Parses an option value of the form `NAME=VALUE`.
pub fn parse_assignment(text: &str) -> Result<(String, String)> {
    let (name, value) = text.split_once('=').context("expected NAME=VALUE")?;
    Ok((name.trim().into(), value.trim().into()))
}
