//! The reasons for which a request is refused.

use std::time::Duration;

use fedvar_api::query::QueryFailure;
use fedvar_genome::target::TargetError;
use fedvar_genome::text::abbreviate_text;
use fedvar_ledger::LedgerError;
use fedvar_protocol::codec::DecodeError;
use fedvar_reference::ReferenceError;

/// The class of a refusal, which determines its HTTP status.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// The request cannot be parsed or contradicts itself.
    Malformed,
    /// The request is well formed, but the catalog or the reference cannot answer it.
    Unanswerable,
    TooLarge,
    /// The caller was removed after its authentication.
    Unauthenticated,
    Forbidden,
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

    pub(crate) fn malformed(message: impl ToString) -> Self {
        Self::new(ErrorKind::Malformed, "invalid_request", message)
    }

    pub(crate) fn unanswerable(code: &'static str, message: impl ToString) -> Self {
        Self::new(ErrorKind::Unanswerable, code, message)
    }

    pub(crate) fn too_large(message: impl ToString) -> Self {
        Self::new(ErrorKind::TooLarge, "too_large", message)
    }

    pub(crate) fn busy(code: &'static str, retry_after: Duration, message: impl ToString) -> Self {
        Self::new(ErrorKind::Busy { retry_after }, code, message)
    }

    pub(crate) fn internal(message: impl ToString) -> Self {
        Self::new(ErrorKind::Internal, "internal", message)
    }

    /// Prefixes the message with the request field and its value.
    pub(crate) fn in_field(self, field: &str, value: &str) -> Self {
        Self { message: format!("{field} {:?}: {}", abbreviate_text(value), self.message), ..self }
    }

    /// Returns whether the same request can succeed later.
    pub fn is_transient(&self) -> bool {
        matches!(self.kind, ErrorKind::Busy { .. } | ErrorKind::Unavailable)
    }

    pub fn get_http_status(&self) -> u16 {
        match self.kind {
            ErrorKind::Malformed => 400,
            ErrorKind::Unauthenticated => 401,
            ErrorKind::Forbidden => 403,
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

impl From<TargetError> for QueryError {
    fn from(error: TargetError) -> Self {
        let kind = if matches!(error, TargetError::Syntax(_)) { ErrorKind::Malformed } else { ErrorKind::Unanswerable };
        Self::new(kind, error.code(), error)
    }
}

impl From<ReferenceError> for QueryError {
    fn from(error: ReferenceError) -> Self {
        // The cause names a URL, which researchers may not see.
        tracing::error!(%error, "cannot open a reference or an annotation");
        let message = "this coordinator cannot read the assembly's reference or annotation; its log has the cause";
        Self::new(ErrorKind::Unavailable, "reference_unavailable", message)
    }
}

impl From<DecodeError> for QueryError {
    fn from(error: DecodeError) -> Self {
        Self::internal(error)
    }
}

impl From<LedgerError> for QueryError {
    fn from(error: LedgerError) -> Self {
        let is_busy_for = |seconds| ErrorKind::Busy { retry_after: Duration::from_secs(seconds) };
        let (kind, code) = match &error {
            LedgerError::QueryNotFound => (ErrorKind::NotFound, "not_found"),
            LedgerError::QueryExpired | LedgerError::QueryRemoved(_) => (ErrorKind::Expired, "expired"),
            LedgerError::Busy => (is_busy_for(1), "busy"),
            LedgerError::QuotaExceeded { .. } | LedgerError::AuditShareExceeded { .. } => {
                (is_busy_for(60), "quota_exceeded")
            }
            LedgerError::DiskFull { .. } => (ErrorKind::Unavailable, "disk_full"),
            LedgerError::InvalidRequest(_) => (ErrorKind::Malformed, "invalid_request"),
            LedgerError::Unavailable(_) | LedgerError::Storage(_) => (ErrorKind::Unavailable, "unavailable"),
            _ => (ErrorKind::Unavailable, "no_quorum"),
        };
        Self::new(kind, code, error)
    }
}
