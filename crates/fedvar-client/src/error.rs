//! Failures of a request.

use std::io;
use std::time::Duration;

use fedvar_api::error::ErrorDetail;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    #[error("invalid client configuration: {0}")]
    Config(String),
    /// No whole response arrived, so the request may or may not have taken effect.
    #[error("no response from {url}")]
    Transport { url: String, source: io::Error },
    #[error("cannot write the response body")]
    Output(#[source] io::Error),
    #[error("{} ({}, HTTP {status})", .error.message, .error.code)]
    Api { status: u16, error: ErrorDetail, retry_after: Option<Duration> },
    #[error("invalid response body")]
    Decode(#[from] serde_json::Error),
    #[error("dataset {id} was rejected: {} ({})", .error.message, .error.code)]
    DatasetRejected { id: String, error: ErrorDetail },
    #[error("a later request superseded this registration of dataset {0}; check the dataset, and register it again")]
    RegistrationSuperseded(String),
}

impl ClientError {
    pub fn get_status(&self) -> Option<u16> {
        if let Self::Api { status, .. } = self { Some(*status) } else { None }
    }

    /// Returns the error that the server sent.
    pub fn get_detail(&self) -> Option<&ErrorDetail> {
        if let Self::Api { error, .. } | Self::DatasetRejected { error, .. } = self { Some(error) } else { None }
    }

    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Transport { .. } | Self::Api { status: 429 | 502..=504, .. })
    }
}
