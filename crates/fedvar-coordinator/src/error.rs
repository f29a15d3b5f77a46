//! The failure of a request, and its HTTP response.

use std::borrow::Cow;

use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use fedvar_api::error::{ErrorBody, ErrorDetail};
use fedvar_genome::text::abbreviate_text;
use fedvar_ledger::LedgerError;
use fedvar_query::QueryError;

#[derive(Clone, Debug, thiserror::Error)]
#[error("{message}")]
pub struct ApiError {
    pub status: StatusCode,
    pub code: Cow<'static, str>,
    pub message: String,
    pub retry_after_s: Option<u64>,
}

pub type ApiResult<T> = Result<T, ApiError>;

impl ApiError {
    pub fn append_note(mut self, note: &str) -> Self {
        self.message += note;
        self
    }

    pub fn new(status: StatusCode, code: &'static str, message: impl ToString) -> Self {
        let is_temporary = matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE);
        Self { status, code: code.into(), message: message.to_string(), retry_after_s: is_temporary.then_some(1) }
    }

    /// The request cannot be parsed or contradicts itself.
    pub fn malformed(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid_request", message)
    }

    /// `value` breaks the rule of `field` that `requirement` states.
    pub fn invalid_field(field: &str, value: impl ToString, requirement: impl ToString) -> Self {
        Self::malformed(format!("{field} {:?} {}", abbreviate_text(&value.to_string()), requirement.to_string()))
    }

    /// The request is well formed, but what it refers to is missing or invalid.
    pub fn unprocessable(code: &'static str, message: impl ToString) -> Self {
        Self::new(StatusCode::UNPROCESSABLE_ENTITY, code, message)
    }

    pub fn forbidden(message: impl ToString) -> Self {
        Self::new(StatusCode::FORBIDDEN, "forbidden", message)
    }

    pub fn not_found(kind: &str, id: &str) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not_found", format!("{kind} {:?} does not exist", abbreviate_text(id)))
    }

    pub fn conflict(code: &'static str, message: impl ToString) -> Self {
        Self::new(StatusCode::CONFLICT, code, message)
    }

    pub fn too_large(message: impl ToString) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message)
    }

    pub fn busy(message: impl ToString) -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, "busy", message)
    }

    pub fn unavailable(code: &'static str, message: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, code, message)
    }

    pub fn internal(message: impl ToString) -> Self {
        Self::new(StatusCode::INTERNAL_SERVER_ERROR, "internal", message)
    }

    /// Returns a response with this error's status and headers, and `body`.
    pub fn build_response(&self, body: impl IntoResponse) -> Response {
        if self.status == StatusCode::INTERNAL_SERVER_ERROR {
            tracing::error!(code = %self.code, error = self.message, "request failed");
        }
        let mut response = (self.status, body).into_response();
        if let Some(retry_after_s) = self.retry_after_s {
            response.headers_mut().insert(header::RETRY_AFTER, retry_after_s.into());
        }
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let error = ErrorDetail { code: self.code.to_string(), message: self.message.clone() };
        self.build_response(Json(ErrorBody { error }))
    }
}

impl From<QueryError> for ApiError {
    fn from(error: QueryError) -> Self {
        Self {
            status: StatusCode::from_u16(error.get_http_status()).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR),
            code: error.code.into(),
            retry_after_s: error.get_retry_after_s(),
            message: error.message,
        }
    }
}

impl From<LedgerError> for ApiError {
    fn from(error: LedgerError) -> Self {
        match error {
            LedgerError::NoQuorum(_) | LedgerError::NotLeader => Self::unavailable("no_quorum", error),
            LedgerError::Unavailable(_) => Self::unavailable("unavailable", error),
            LedgerError::DiskFull { .. } => Self::unavailable("disk_full", error),
            // A repetition would validate the whole dataset again, and end in the same way.
            LedgerError::InsufficientSpace { .. } => Self::new(StatusCode::INSUFFICIENT_STORAGE, "disk_full", error),
            LedgerError::Busy | LedgerError::VersionConflict { .. } => Self::busy(error),
            LedgerError::InvalidRequest(_) => Self::unprocessable("invalid_request", error),
            _ => Self::internal(error),
        }
    }
}

impl From<tokio::task::JoinError> for ApiError {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::internal(error)
    }
}
