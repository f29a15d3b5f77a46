//! Bounds on the memory that bodies hold while clients send and receive them.

use std::collections::HashMap;
use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use parking_lot::Mutex;

use crate::error::{ApiError, ApiResult};
use crate::state::SharedState;

const REQUEST_BUDGET_SIZE: usize = 128 << 20;
const RESPONSE_BUDGET_SIZE: usize = 384 << 20;

/// The bodies of one token can hold a budget divided by this, unless it has only one.
const SHARE_DIVISOR: usize = 4;

/// A body up to this size is bounded by the number of connections, so no budget can refuse it.
pub const EXEMPT_BODY_SIZE: usize = 32 << 10;

/// The `Authorization` header of a request.
pub type Holder = Option<HeaderValue>;

pub fn get_holder(request: &Request) -> Holder {
    request.headers().get(header::AUTHORIZATION).cloned()
}

#[derive(Default)]
struct Usage {
    total_size: usize,
    sizes_by_holder: HashMap<Holder, usize>,
}

pub struct MemoryBudget {
    size: usize,
    usage: Mutex<Usage>,
}

pub struct MemoryBudgets {
    pub requests: Arc<MemoryBudget>,
    pub responses: Arc<MemoryBudget>,
}

impl Default for MemoryBudgets {
    fn default() -> Self {
        let create_budget = |size| Arc::new(MemoryBudget { size, usage: Mutex::default() });
        Self { requests: create_budget(REQUEST_BUDGET_SIZE), responses: create_budget(RESPONSE_BUDGET_SIZE) }
    }
}

/// The part of a budget that one body holds until this is dropped.
pub struct Reservation {
    budget: Arc<MemoryBudget>,
    holder: Holder,
    size: usize,
}

impl Reservation {
    pub fn new(budget: &Arc<MemoryBudget>, holder: Holder) -> Self {
        Self { budget: budget.clone(), holder, size: 0 }
    }

    pub fn reserve_bytes(&mut self, byte_count: usize) -> ApiResult<()> {
        let mut usage = self.budget.usage.lock();
        let held_size = usage.sizes_by_holder.get(&self.holder).copied().unwrap_or(0);
        if held_size > self.size && held_size + byte_count > self.budget.size / SHARE_DIVISOR {
            return Err(ApiError::busy("this token has too many large bodies in transfer"));
        }
        if usage.total_size + byte_count > self.budget.size {
            return Err(ApiError::busy("this coordinator has too many large bodies in transfer"));
        }
        usage.total_size += byte_count;
        usage.sizes_by_holder.insert(self.holder.clone(), held_size + byte_count);
        self.size += byte_count;
        Ok(())
    }

    /// Returns `content`, which holds this reservation until its last clone is dropped.
    pub fn attach_to(self, content: Bytes) -> Bytes {
        struct ReservedBytes(Bytes, #[expect(dead_code, reason = "held for its drop")] Reservation);

        impl AsRef<[u8]> for ReservedBytes {
            fn as_ref(&self) -> &[u8] {
                &self.0
            }
        }

        Bytes::from_owner(ReservedBytes(content, self))
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut usage = self.budget.usage.lock();
        usage.total_size -= self.size;
        if let Some(held_size) = usage.sizes_by_holder.remove(&self.holder).filter(|&held_size| held_size > self.size) {
            usage.sizes_by_holder.insert(self.holder.take(), held_size - self.size);
        }
    }
}

/// Charges a large response to the budget until it is written, or replaces it with a busy response.
pub async fn reserve_response_memory(State(state): State<SharedState>, request: Request, next: Next) -> Response {
    let holder = get_holder(&request);
    let response = next.run(request).await;
    let size = response.body().size_hint().exact().unwrap_or(0) as usize;
    if size <= EXEMPT_BODY_SIZE {
        return response;
    }
    let charge_response = async {
        let mut reservation = Reservation::new(&state.budgets.responses, holder);
        reservation.reserve_bytes(size)?;
        let (parts, body) = response.into_parts();
        let content = axum::body::to_bytes(body, size).await.map_err(ApiError::internal)?;
        ApiResult::Ok(Response::from_parts(parts, Body::from(reservation.attach_to(content))))
    };
    charge_response.await.into_response()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_token_exceeds_its_share_only_with_a_single_body() {
        let budget = Arc::new(MemoryBudget { size: 100, usage: Mutex::default() });
        let reserve = |token, byte_count| {
            let mut reservation = Reservation::new(&budget, Some(HeaderValue::from_static(token)));
            reservation.reserve_bytes(byte_count).map(|()| reservation).ok()
        };
        let reservations = [reserve("a", 20), reserve("a", 5), reserve("a", 1), reserve("b", 70), reserve("c", 6)];
        assert_eq!(reservations.each_ref().map(Option::is_some), [true, true, false, true, false]);
        drop(reservations);
        let usage = budget.usage.lock();
        assert_eq!((usage.total_size, usage.sizes_by_holder.len()), (0, 0));
    }
}
