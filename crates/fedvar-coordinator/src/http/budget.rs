//! Bounds on the memory that bodies hold while clients send and receive them.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::{ApiError, ApiResult};
use crate::state::SharedState;

const REQUEST_BUDGET_SIZE: usize = 128 << 20;
const RESPONSE_BUDGET_SIZE: usize = 384 << 20;

/// A body up to this size is bounded by the number of connections, so no budget can refuse it.
pub const EXEMPT_BODY_SIZE: usize = 32 << 10;

/// One permit is one byte.
pub struct MemoryBudget(Arc<Semaphore>);

impl MemoryBudget {
    pub fn reserve_bytes(&self, byte_count: usize) -> ApiResult<OwnedSemaphorePermit> {
        let permit_count = u32::try_from(byte_count).unwrap_or(u32::MAX);
        let refuse = |_| ApiError::busy("this coordinator is transferring too many large bodies");
        self.0.clone().try_acquire_many_owned(permit_count).map_err(refuse)
    }
}

pub struct MemoryBudgets {
    pub requests: MemoryBudget,
    pub responses: MemoryBudget,
}

impl Default for MemoryBudgets {
    fn default() -> Self {
        let create_budget = |size| MemoryBudget(Arc::new(Semaphore::new(size)));
        Self { requests: create_budget(REQUEST_BUDGET_SIZE), responses: create_budget(RESPONSE_BUDGET_SIZE) }
    }
}

/// Returns `content`, which holds `permit` until its last clone is dropped.
pub fn attach_permit(content: Bytes, permit: OwnedSemaphorePermit) -> Bytes {
    struct ReservedBytes(Bytes, #[expect(dead_code, reason = "held for its drop")] OwnedSemaphorePermit);

    impl AsRef<[u8]> for ReservedBytes {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }

    Bytes::from_owner(ReservedBytes(content, permit))
}

/// Charges a large response to the budget until it is written, or replaces it with a busy response.
pub async fn reserve_response_memory(State(state): State<SharedState>, response: Response) -> Response {
    let size = response.body().size_hint().exact().unwrap_or(0) as usize;
    if size <= EXEMPT_BODY_SIZE {
        return response;
    }
    let charge_response = async {
        let permit = state.budgets.responses.reserve_bytes(size)?;
        let (parts, body) = response.into_parts();
        let content = axum::body::to_bytes(body, size).await.map_err(ApiError::internal)?;
        ApiResult::Ok(Response::from_parts(parts, Body::from(attach_permit(content, permit))))
    };
    charge_response.await.into_response()
}
