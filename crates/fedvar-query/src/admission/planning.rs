//! Bounds the memory of the plans that admission does not hold: those that precede it, and those of polls.
//!
//! Only a plan tells a query's cost, so this memory is estimated from the size of the request.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use fedvar_api::query::{MAX_LIST_LENGTH, QueryRequest};
use fedvar_protocol::Name;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::create_busy_error;
use crate::QueryError;

/// A plan of up to this size needs no reservation. It fits a list of 1,000 entries.
const MAX_FREE_SIZE: usize = 1 << 20;
/// The memory of one entry in a plan and in its running document, and of one byte of its text.
const ENTRY_SIZE: usize = 512;
const TEXT_COPY_COUNT: usize = 4;
/// Each pool has room for two of the longest lists.
const POOL_SIZE: usize = 320 << 20;
/// The parsed requests that wait for a pool, by the size of their plans. They take about a fifth of it.
const MAX_QUEUED_SIZE: usize = 2 << 30;
const MAX_USER_QUEUE_LENGTH: usize = 64;

/// The estimated memory of a request's plan.
#[derive(Clone, Copy)]
pub(crate) struct PlanSize(usize);

impl PlanSize {
    fn new(entry_count: usize, text_size: usize) -> Self {
        Self((entry_count.min(MAX_LIST_LENGTH) * ENTRY_SIZE + text_size * TEXT_COPY_COUNT).min(POOL_SIZE))
    }

    pub fn from_request(request: &QueryRequest) -> Self {
        let lists = [&request.variants, &request.regions, &request.sites, &request.exclude_sites, &request.datasets];
        let entries = lists.into_iter().flatten().flatten().chain(request.variant.iter().chain(&request.target));
        Self::new(entries.clone().count(), entries.map(String::len).sum())
    }

    /// It does not decode the request, whose JSON has a comma for each entry.
    pub fn from_encoded_request(request: &[u8]) -> Self {
        Self::new(request.iter().filter(|&&byte| byte == b',').count(), request.len())
    }

    pub fn is_large(self) -> bool {
        self.0 > MAX_FREE_SIZE
    }
}

/// Its holder can plan one request, and keeps it until the plan is admitted or dropped.
pub(crate) struct PlanningPermit {
    _permits: Option<[OwnedSemaphorePermit; 2]>,
}

impl PlanningPermit {
    /// For a request that is small by construction, or whose query already holds memory.
    pub const UNRESERVED: Self = Self { _permits: None };
}

/// Plans one large request of each user at a time.
pub(crate) struct PlanningPool {
    user_semaphores: Mutex<foldhash::HashMap<Name, Arc<Semaphore>>>,
    memory: Arc<Semaphore>,
}

impl Default for PlanningPool {
    fn default() -> Self {
        Self { user_semaphores: Mutex::default(), memory: Semaphore::new(POOL_SIZE).into() }
    }
}

impl PlanningPool {
    pub async fn acquire_permit(&self, user: &Name, size: PlanSize) -> Result<PlanningPermit, QueryError> {
        if !size.is_large() {
            return Ok(PlanningPermit::UNRESERVED);
        }
        let semaphore = {
            // Besides the map, each request that plans or waits has one reference.
            let mut semaphores = self.user_semaphores.lock();
            semaphores.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
            let semaphore = semaphores.entry(user.clone()).or_insert_with(|| Semaphore::new(1).into());
            if Arc::strong_count(semaphore) > MAX_USER_QUEUE_LENGTH {
                let message =
                    format!("user {user} has {MAX_USER_QUEUE_LENGTH} lists that wait for planning; retry later");
                return Err(create_busy_error(message));
            }
            semaphore.clone()
        };
        let user_permit = semaphore.acquire_owned().await.map_err(QueryError::internal)?;
        let memory = self.memory.clone().acquire_many_owned(size.0 as u32).await.map_err(QueryError::internal)?;
        Ok(PlanningPermit { _permits: Some([user_permit, memory]) })
    }
}

#[derive(Default)]
pub(crate) struct PlanningQueues {
    /// For submissions and polls.
    pub client_pool: PlanningPool,
    /// For rounds, takeovers and watches, which keep their permit while they wait for admission.
    pub background_pool: PlanningPool,
    queued_size: AtomicUsize,
    queued_user_sizes: Mutex<foldhash::HashMap<Name, usize>>,
    /// Held by a list of any length that has read many long ranges of the reference.
    pub long_range_lock: tokio::sync::Mutex<()>,
}

/// Counts a parsed request until it is dropped.
pub(crate) struct QueuedRequest<'a> {
    queues: &'a PlanningQueues,
    user: Name,
    size: usize,
}

impl PlanningQueues {
    /// Call it before a parsed request waits for anything. A user's further requests get at most half of what is free.
    pub fn queue_request(&self, user: &Name, size: PlanSize) -> Result<Option<QueuedRequest<'_>>, QueryError> {
        if !size.is_large() {
            return Ok(None);
        }
        let mut user_sizes = self.queued_user_sizes.lock();
        let (own_size, free_size) = (user_sizes.get(user).copied(), MAX_QUEUED_SIZE - self.queued_size.load(Relaxed));
        if own_size.unwrap_or(0) + size.0 > free_size {
            return Err(create_busy_error("this coordinator has too many long lists to plan; retry later".into()));
        }
        *user_sizes.entry(user.clone()).or_default() += size.0;
        self.queued_size.fetch_add(size.0, Relaxed);
        Ok(Some(QueuedRequest { queues: self, user: user.clone(), size: size.0 }))
    }
}

impl Drop for QueuedRequest<'_> {
    fn drop(&mut self) {
        let mut user_sizes = self.queues.queued_user_sizes.lock();
        self.queues.queued_size.fetch_sub(self.size, Relaxed);
        user_sizes.entry(self.user.clone()).and_modify(|size| *size -= self.size);
        user_sizes.retain(|_, size| *size > 0);
    }
}
