//! Bounds on the memory that bodies hold while clients send and receive them.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::Request;
use axum::http::{HeaderMap, HeaderValue, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use fedvar_protocol::Digest;

use crate::auth::hash_token;
use crate::budget::Budget;
use crate::error::{ApiError, ApiResult};
use crate::state::SharedState;

const REQUEST_BUDGET_SIZE: usize = 128 << 20;
const RESPONSE_BUDGET_SIZE: usize = 384 << 20;
const CHANGE_RESPONSE_BUDGET_SIZE: usize = 64 << 20;

/// A body up to this size is bounded by the number of connections, so no budget can refuse it.
pub const EXEMPT_BODY_SIZE: usize = 32 << 10;

/// The digest of a request's token, which is the same for every spelling of its `Authorization` header.
pub type Holder = Option<Digest>;

pub fn hash_authorization(value: &HeaderValue) -> Option<Digest> {
    value.to_str().ok()?.split_once(' ').map(|(_, secret)| hash_token(secret.trim()))
}

pub fn get_holder(headers: &HeaderMap) -> Holder {
    headers.get(header::AUTHORIZATION).and_then(hash_authorization)
}

/// In bytes.
pub struct BodyBudgets {
    pub requests: Arc<Budget<Holder>>,
    pub responses: Arc<Budget<Holder>>,
    /// For the response to a change that `responses` refuses, because the change has been made.
    change_responses: Arc<Budget<Holder>>,
}

impl Default for BodyBudgets {
    fn default() -> Self {
        let create_budget = |size| Budget::new("large bodies in transfer", size, size / 4);
        Self {
            requests: create_budget(REQUEST_BUDGET_SIZE),
            responses: create_budget(RESPONSE_BUDGET_SIZE),
            change_responses: create_budget(CHANGE_RESPONSE_BUDGET_SIZE),
        }
    }
}

/// Returns `content`, which holds `reservation` until its last clone is dropped.
pub fn attach_reservation(content: Bytes, reservation: impl Send + 'static) -> Bytes {
    struct ReservedBytes<R>(Bytes, R);

    impl<R> AsRef<[u8]> for ReservedBytes<R> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(ReservedBytes(content, reservation))
}

/// Charges a large response to the budget until it is written, or replaces it with a busy response.
pub async fn reserve_response_memory(state: &SharedState, request: Request, next: Next) -> Response {
    let (authorization, is_change) =
        (request.headers().get(header::AUTHORIZATION).cloned(), !request.method().is_safe());
    let response = next.run(request).await;
    let size = response.body().size_hint().exact().unwrap_or(0) as usize;
    if size <= EXEMPT_BODY_SIZE {
        return response;
    }
    let charge_response = async {
        let (budgets, holder) = (&state.body_budgets, authorization.as_ref().and_then(hash_authorization));
        let reservation = budgets.responses.reserve(holder, size).or_else(|error| {
            if is_change && size <= CHANGE_RESPONSE_BUDGET_SIZE {
                budgets.change_responses.reserve(holder, size)
            } else {
                Err(error)
            }
        });
        let reservation = match (reservation, response.headers().get(header::CONTENT_LOCATION)) {
            (Err(_), Some(path)) => {
                let message = format!("too many large bodies are in transfer; the query is stored at {path:?}");
                return Ok(([(header::LOCATION, path.clone())], ApiError::busy(message)).into_response());
            }
            (reservation, _) => reservation?,
        };
        let (parts, body) = response.into_parts();
        let content = axum::body::to_bytes(body, size).await.map_err(ApiError::internal)?;
        ApiResult::Ok(Response::from_parts(parts, Body::from(attach_reservation(content, reservation))))
    };
    Box::pin(charge_response).await.into_response()
}

#[test]
fn spellings_of_one_token_have_one_holder() {
    let [first, others @ .., different] = ["Bearer a", "Bearer   a", "bEARER a\t", "Bearer b"]
        .map(|value| get_holder(&HeaderMap::from_iter([(header::AUTHORIZATION, value.parse().unwrap())])));
    assert!(others.iter().all(|other| *other == first) && different != first);
}
