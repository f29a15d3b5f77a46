//! The failures of a read.

use std::ops::Range;

use fedvar_protocol::task::TaskError;

/// No message holds a URL, a credential or file content.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("file {path:?} changed after its registration ({difference}); register its dataset again")]
    Changed { path: String, difference: String },
    #[error("file {path:?} does not exist at the site; restore it, or register its dataset without it")]
    NotFound { path: String },
    #[error("invalid path {path:?}: {cause}")]
    InvalidPath { path: String, cause: &'static str },
    #[error("invalid range {range:?} of file {path:?} with size {size}")]
    InvalidRange { path: String, range: Range<u64>, size: u64 },
    /// The site cannot serve such a request, so a retry cannot succeed.
    #[error("{0}")]
    Unsupported(String),
    /// No attempt got a valid response, or the site is paused or past its daily limit.
    #[error("{0}")]
    SiteUnavailable(String),
    #[error("this worker holds no permits for the site")]
    NoPermits,
    #[error("this worker's permits for the site are withheld for max_read_duration_s after failed reads")]
    PermitsWithheld,
    #[error("this worker's read queue for the site is full")]
    QueueFull,
}

impl From<ReadError> for TaskError {
    fn from(error: ReadError) -> Self {
        let message = error.to_string();
        match error {
            ReadError::NoPermits | ReadError::PermitsWithheld | ReadError::QueueFull => {
                Self::WorkerUnavailable(message)
            }
            ReadError::SiteUnavailable(_) => Self::SiteUnavailable(message),
            _ => Self::InvalidData(message),
        }
    }
}
