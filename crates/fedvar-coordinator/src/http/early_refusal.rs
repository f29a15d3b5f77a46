//! Gives an overload's busy responses before the router, whose work would take the CPU time of the admitted queries.
//!
//! It refuses only what admission would refuse (journal/overload-of-cores.md).

use std::time::Duration;

use axum::response::{IntoResponse, Response};
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::header::AUTHORIZATION;
use hyper::{Method, Request};
use tokio::time::timeout;

use crate::auth::find_stored_user;
use crate::error::ApiError;
use crate::state::SharedState;

pub const SUBMISSION_PATH: &str = "/v1/queries";
const MAX_BODY_SIZE: u64 = 4 << 10;
const BODY_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns the response to `request`, or `None` if the router must handle it.
pub async fn refuse_submission(state: &SharedState, request: &mut Request<Incoming>) -> Option<Response> {
    let is_small_submission = request.method() == Method::POST
        && request.uri().path() == SUBMISSION_PATH
        && request.body().size_hint().upper().is_some_and(|size| size <= MAX_BODY_SIZE);
    if !is_small_submission || !state.engine.was_overloaded() {
        return None;
    }
    let (catalog, headers) = (state.ledger.get_local_catalog(), request.headers());
    let user = find_stored_user(headers.get(AUTHORIZATION), &catalog, state.get_unix_time_s())?;
    let key = headers.get("idempotency-key").map(|key| key.to_str()).transpose().ok()?;
    let error = Box::pin(state.engine.find_early_refusal(user, &catalog, key)).await?;
    // An unread body would close the connection.
    let body = request.body_mut();
    let discard_body = async { while !body.is_end_stream() && matches!(body.frame().await, Some(Ok(_))) {} };
    let _ = timeout(BODY_TIMEOUT, discard_body).await;
    Some(ApiError::from(error).into_response())
}
