//! Extractors whose failures have the API's error body.

use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use bytes::Bytes;
use fedvar_genome::text::{MAX_MESSAGE_LENGTH, truncate_text};
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use super::bodies::{EXEMPT_BODY_SIZE, attach_reservation, get_holder};
use crate::auth::{Authenticated, Caller};
use crate::budget::Reservation;
use crate::error::{ApiError, ApiResult};
use crate::state::SharedState;

const DEFAULT_MAX_BODY_SIZE: usize = 4 << 20;

/// The longest time for which a body can stall, and by which it can lag behind [`MIN_BYTES_PER_SECOND`].
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_BYTES_PER_SECOND: f64 = 65_536.0;

fn report_malformed_input(description: &str, cause: impl ToString) -> ApiError {
    ApiError::malformed(format!("invalid {description}: {}", truncate_text(&cause.to_string(), MAX_MESSAGE_LENGTH)))
}

/// A body of at most `MAX_SIZE` bytes, which is charged to the request budget while it is held.
///
/// Only an authenticated request can use the budget, so a caller's extractor must come first.
pub struct RawBody<const MAX_SIZE: usize = DEFAULT_MAX_BODY_SIZE>(pub Bytes);

impl<const MAX_SIZE: usize> FromRequest<SharedState> for RawBody<MAX_SIZE> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &SharedState) -> ApiResult<Self> {
        let started_at = Instant::now();
        let max_size = if request.extensions().get::<Authenticated>().is_some() { MAX_SIZE } else { EXEMPT_BODY_SIZE };
        let (mut parts, mut body) = request.into_parts();
        let needs_authentication =
            !body.is_end_stream() && matches!(parts.extensions.get(), Some(Authenticated::Confirmed));
        let mut content = Vec::new();
        let mut reservation: Option<Reservation<_>> = None;
        loop {
            if body.size_hint().lower().saturating_add(content.len() as u64) > max_size as u64 {
                return Err(ApiError::too_large(format!("the request body exceeds the limit of {max_size} bytes")));
            }
            let transfer_time = Duration::from_secs_f64(content.len() as f64 / MIN_BYTES_PER_SECOND);
            let deadline = Instant::now().min(started_at + transfer_time) + BODY_TIMEOUT;
            // After the last byte, the connection would report the end only in its next poll.
            let frame = if body.is_end_stream() { Ok(None) } else { timeout_at(deadline, body.frame()).await };
            let frame = frame.map_err(|_| {
                let message =
                    format!("the request body is too slow: {} bytes in {:.0?}", content.len(), started_at.elapsed());
                ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message)
            })?;
            let Some(frame) = frame else {
                // The token can have expired or been revoked while the body arrived.
                if needs_authentication {
                    Box::pin(Caller::from_request_parts(&mut parts, state)).await?;
                }
                return Ok(Self(reservation.into_iter().fold(content.into(), attach_reservation)));
            };
            if let Some(data) = frame.map_err(|error| report_malformed_input("request body", error))?.data_ref() {
                let size = content.len() + data.len();
                match &mut reservation {
                    Some(reservation) => reservation.grow(data.len())?,
                    None if size <= EXEMPT_BODY_SIZE => {}
                    None => reservation = Some(state.body_budgets.requests.reserve(get_holder(&parts.headers), size)?),
                }
                content.extend_from_slice(data);
            }
        }
    }
}

/// Parses a whole JSON document. An error names the path of the field.
pub fn parse_json<T: DeserializeOwned>(content: &[u8]) -> ApiResult<T> {
    // Tracking the path costs time, so only a document that failed is parsed with it.
    serde_json::from_slice(content).map_err(|error| {
        match serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(content)) {
            Err(error_with_path) => report_malformed_input("JSON body", error_with_path),
            Ok(_) => report_malformed_input("JSON body", error),
        }
    })
}

/// A JSON body, whatever the request's `Content-Type` is.
pub struct JsonBody<T, const MAX_SIZE: usize = DEFAULT_MAX_BODY_SIZE>(pub T);

impl<T: DeserializeOwned, const MAX_SIZE: usize> FromRequest<SharedState> for JsonBody<T, MAX_SIZE> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &SharedState) -> ApiResult<Self> {
        let RawBody(content) = RawBody::<MAX_SIZE>::from_request(request, state).await?;
        parse_json(&content).map(Self)
    }
}

/// The query string.
pub struct Parameters<T>(pub T);

impl<T: DeserializeOwned> FromRequestParts<SharedState> for Parameters<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &SharedState) -> ApiResult<Self> {
        let query = Query::try_from_uri(&parts.uri);
        query.map(|query| Self(query.0)).map_err(|error| report_malformed_input("URL", error.body_text()))
    }
}

/// The only parameter of the route's path.
pub struct PathId(pub String);

impl FromRequestParts<SharedState> for PathId {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &SharedState) -> ApiResult<Self> {
        let path = Path::from_request_parts(parts, state).await;
        path.map(|path| Self(path.0)).map_err(|error| report_malformed_input("URL", error.body_text()))
    }
}
