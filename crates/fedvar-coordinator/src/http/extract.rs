//! Extractors whose failures have the API's error body.

use std::time::Duration;

use axum::body::HttpBody;
use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::StatusCode;
use axum::http::request::Parts;
use bytes::Bytes;
use http_body_util::BodyExt;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use super::budget::{EXEMPT_BODY_SIZE, attach_permit};
use crate::error::{ApiError, ApiResult};
use crate::state::SharedState;

const DEFAULT_MAX_BODY_SIZE: usize = 4 << 20;

/// A body has this long to arrive, plus the time that its bytes take at [`MIN_BYTES_PER_SECOND`].
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_BYTES_PER_SECOND: f64 = 65_536.0;

/// A parser's message can quote a whole value.
const MAX_MESSAGE_LENGTH: usize = 600;

fn report_malformed_input(description: &str, cause: impl ToString) -> ApiError {
    let cause = cause.to_string();
    ApiError::malformed(format!("invalid {description}: {}", &cause[..cause.floor_char_boundary(MAX_MESSAGE_LENGTH)]))
}

/// A body of at most `MAX_SIZE` bytes, which is charged to the request budget while it is held.
pub struct RawBody<const MAX_SIZE: usize = DEFAULT_MAX_BODY_SIZE>(pub Bytes);

impl<const MAX_SIZE: usize> FromRequest<SharedState> for RawBody<MAX_SIZE> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &SharedState) -> ApiResult<Self> {
        let started_at = Instant::now();
        let mut body = request.into_body();
        let mut content = Vec::new();
        let mut permit = state.budgets.requests.reserve_bytes(0)?;
        loop {
            if body.size_hint().lower().saturating_add(content.len() as u64) > MAX_SIZE as u64 {
                return Err(ApiError::too_large(format!("the request body exceeds the limit of {MAX_SIZE} bytes")));
            }
            let allowed_time = BODY_TIMEOUT + Duration::from_secs_f64(content.len() as f64 / MIN_BYTES_PER_SECOND);
            let frame = timeout_at(started_at + allowed_time, body.frame()).await.map_err(|_| {
                let message = format!("only {} bytes of the request body arrived in {allowed_time:.0?}", content.len());
                ApiError::new(StatusCode::REQUEST_TIMEOUT, "request_timeout", message)
            })?;
            let Some(frame) = frame else { return Ok(Self(attach_permit(content.into(), permit))) };
            if let Some(data) = frame.map_err(|error| report_malformed_input("request body", error))?.data_ref() {
                if content.len() + data.len() > EXEMPT_BODY_SIZE {
                    permit.merge(state.budgets.requests.reserve_bytes(data.len())?);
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
pub struct JsonBody<T>(pub T);

impl<T: DeserializeOwned> FromRequest<SharedState> for JsonBody<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &SharedState) -> ApiResult<Self> {
        let RawBody(content) = <RawBody>::from_request(request, state).await?;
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
