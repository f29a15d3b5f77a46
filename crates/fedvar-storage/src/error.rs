//! The failures of a read.

use std::ops::Range;
use std::time::Duration;

use fedvar_protocol::task::{DataFailure, SiteFailure, TaskError, WorkerFailure};

/// No message holds a URL, a credential or file content.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("file {path:?} changed after its registration ({difference}); register its dataset again")]
    Changed { path: String, difference: String },
    #[error("file {path:?} does not exist at the site; restore it, or register its dataset without it")]
    NotFound { path: String },
    #[error("file {path:?} is archived at the site; restore it from its archive tier")]
    Archived { path: String },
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
    /// The site or the object has returned no data for `silence`, so the read was not tried.
    #[error("the site has returned no data for {} s: {cause}", .silence.as_secs())]
    CircuitOpen { silence: Duration, cause: String },
    #[error("the site takes {} ms for a read, and its permits are in use", .latency.as_millis())]
    SiteSlow { latency: Duration },
    #[error("this worker holds no permits for the site")]
    NoPermits,
    #[error("this worker's permits for the site are withheld for max_read_duration_s after failed reads")]
    PermitsWithheld,
    #[error("this worker's read queue for the site is full")]
    QueueFull,
}

impl From<ReadError> for TaskError {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::NoPermits => WorkerFailure::NoPermits.into(),
            ReadError::PermitsWithheld => WorkerFailure::PermitsWithheld.into(),
            ReadError::QueueFull => WorkerFailure::QueueFull.into(),
            ReadError::SiteUnavailable(cause) => SiteFailure::ReadFailed { cause }.into(),
            ReadError::CircuitOpen { silence, cause } => SiteFailure::CircuitOpen { silence, cause }.into(),
            ReadError::SiteSlow { latency } => SiteFailure::Slow { latency }.into(),
            ReadError::Changed { path, difference } => DataFailure::FileChanged { path, difference }.into(),
            ReadError::NotFound { path } => DataFailure::FileNotFound { path }.into(),
            ReadError::Archived { .. }
            | ReadError::InvalidPath { .. }
            | ReadError::InvalidRange { .. }
            | ReadError::Unsupported(_) => DataFailure::InvalidRead { cause: error.to_string() }.into(),
        }
    }
}
