//! The failures of work on one file.

use fedvar_formats::FormatError;
use fedvar_protocol::task::{DataFailure, TaskError};
use fedvar_storage::ReadError;

/// A body can be damaged in transit, so data that fails its checksum is read this many times.
const MAX_READ_COUNT: u32 = 4;

#[derive(Clone, Debug, thiserror::Error)]
pub(crate) enum FileError {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("its content differs from the registered content; register its dataset again")]
    DigestMismatch,
    #[error("it is truncated: the BGZF end-of-file marker is missing")]
    MissingEndMarker,
    #[error("{0}")]
    Invalid(String),
    #[error("decoding it failed with an internal error")]
    Panicked,
}

impl FileError {
    fn is_corruption(&self) -> bool {
        matches!(self, Self::DigestMismatch | Self::MissingEndMarker)
            || matches!(self, Self::Format(error) if error.is_corruption())
    }

    pub fn into_task_error(self, path: &str) -> TaskError {
        match self {
            Self::Read(error) => error.into(),
            error => DataFailure::InvalidFile { path: path.into(), cause: error.to_string() }.into(),
        }
    }
}

/// Repeats `attempt` while it fails with an error that damage in transit can explain.
pub(crate) async fn retry_corruption<T, F>(attempt: impl Fn() -> F) -> Result<T, FileError>
where
    F: Future<Output = Result<T, FileError>>,
{
    let mut read_count = 1;
    loop {
        match attempt().await {
            Err(error) if error.is_corruption() && read_count < MAX_READ_COUNT => read_count += 1,
            outcome => return outcome,
        }
    }
}

pub(crate) fn describe_panic() -> TaskError {
    DataFailure::Panicked.into()
}
