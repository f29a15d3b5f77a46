//! Plans one long list of each user at a time. Planning precedes admission, and its cost is known only afterwards.

use std::sync::Arc;

use fedvar_protocol::Name;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::create_busy_error;
use crate::QueryError;
use crate::request::StoredRequest;

/// A list of up to this many entries is planned at once.
const MAX_UNQUEUED_ENTRY_COUNT: usize = 1000;
const MAX_QUEUE_LENGTH: usize = 64;

#[derive(Default)]
pub(crate) struct PlanningQueues {
    semaphores: Mutex<foldhash::HashMap<Name, Arc<Semaphore>>>,
    /// Held by a list of any length that has read many long ranges of the reference.
    pub long_range_lock: tokio::sync::Mutex<()>,
}

impl PlanningQueues {
    pub async fn acquire_permit(&self, stored: &StoredRequest) -> Result<Option<OwnedSemaphorePermit>, QueryError> {
        let (user, request) = (&stored.principal.user, &stored.request);
        if request.variants.iter().chain(&request.regions).all(|entries| entries.len() <= MAX_UNQUEUED_ENTRY_COUNT) {
            return Ok(None);
        }
        let semaphore = {
            // Besides the map, each request that plans or waits has one reference.
            let mut semaphores = self.semaphores.lock();
            semaphores.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
            let semaphore = semaphores.entry(user.clone()).or_insert_with(|| Semaphore::new(1).into());
            if Arc::strong_count(semaphore) > MAX_QUEUE_LENGTH {
                let message = format!("user {user} has {MAX_QUEUE_LENGTH} lists that wait for planning; retry later");
                return Err(create_busy_error(message));
            }
            semaphore.clone()
        };
        Ok(semaphore.acquire_owned().await.ok())
    }
}
