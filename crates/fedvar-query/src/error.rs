//! The reasons for which a request is refused.

use std::time::Duration;

use fedvar_api::query::QueryFailure;

/// The class of a refusal, which determines its HTTP status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// The request cannot be parsed or contradicts itself.
    Malformed,
    /// The request is well formed, but the catalog or the reference cannot answer it.
    Unanswerable,
    TooLarge,
    NotFound,
    /// The query's state does not allow the request.
    Conflict,
    Expired,
    Busy {
        retry_after: Duration,
    },
    Unavailable,
    Internal,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct QueryError {
    pub kind: ErrorKind,
    pub code: &'static str,
    pub message: String,
}

impl QueryError {
    pub fn new(kind: ErrorKind, code: &'static str, message: impl ToString) -> Self {
        Self { kind, code, message: message.to_string() }
    }

    pub fn get_http_status(&self) -> u16 {
        match self.kind {
            ErrorKind::Malformed => 400,
            ErrorKind::NotFound => 404,
            ErrorKind::Conflict => 409,
            ErrorKind::Expired => 410,
            ErrorKind::TooLarge => 413,
            ErrorKind::Unanswerable => 422,
            ErrorKind::Busy { .. } => 429,
            ErrorKind::Internal => 500,
            ErrorKind::Unavailable => 503,
        }
    }

    /// Returns the value of the `Retry-After` header.
    pub fn get_retry_after_s(&self) -> Option<u64> {
        match self.kind {
            ErrorKind::Busy { retry_after } => Some(retry_after.as_secs_f64().ceil().max(1.0) as u64),
            ErrorKind::Unavailable => Some(1),
            _ => None,
        }
    }
}

impl From<QueryError> for QueryFailure {
    fn from(error: QueryError) -> Self {
        Self { code: error.code.to_owned(), message: error.message }
    }
}
