//! The validations that run at this coordinator, and their progress.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_api::admin::RegistrationProgress;
use fedvar_core::Name;
use fedvar_ledger::ExecutorId;
use fedvar_rpc::{Lane, Method, Router};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::error::{ApiError, ApiResult};
use crate::state::{Coordinator, SharedState};

/// The most concurrent validations for one site at one coordinator.
const MAX_SITE_ATTEMPT_COUNT: usize = 256;
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RunningAttempts(Mutex<HashMap<u64, (Name, RegistrationProgress)>>);

impl RunningAttempts {
    pub fn get_progress(&self, attempt: u64) -> Option<RegistrationProgress> {
        self.0.lock().get(&attempt).map(|entry| entry.1)
    }
}

/// An entry in [`RunningAttempts`], which is removed when this is dropped.
pub struct Attempt {
    pub id: u64,
    state: SharedState,
}

impl Attempt {
    pub fn start(state: &SharedState, site: &Name) -> ApiResult<Arc<Self>> {
        let mut attempts = state.attempts.0.lock();
        if attempts.values().filter(|entry| entry.0 == site).count() >= MAX_SITE_ATTEMPT_COUNT {
            return Err(ApiError::busy(format!(
                "site {site:?} has {MAX_SITE_ATTEMPT_COUNT} registrations in progress"
            )));
        }
        let id = rand::random();
        attempts.insert(id, (site.clone(), RegistrationProgress::default()));
        Ok(Arc::new(Self { id, state: state.clone() }))
    }

    pub fn update_progress(&self, update: impl FnOnce(&mut RegistrationProgress)) {
        self.state.attempts.0.lock().entry(self.id).and_modify(|entry| update(&mut entry.1));
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.state.attempts.0.lock().remove(&self.id);
    }
}

#[derive(Serialize, Deserialize)]
struct FetchProgress {
    attempt: u64,
}

impl Method for FetchProgress {
    const NAME: &'static str = "fetch_registration_progress";
    type Response = Option<RegistrationProgress>;
}

pub fn build_rpc_router(state: &SharedState) -> Router {
    let state = state.clone();
    Router::new()
        .add_unary(move |request: FetchProgress| std::future::ready(state.attempts.get_progress(request.attempt)))
}

/// Returns `None` if `executor` is unreachable or no longer runs `attempt`.
pub async fn fetch_progress(state: &Coordinator, executor: ExecutorId, attempt: u64) -> Option<RegistrationProgress> {
    if executor == state.ledger.get_executor_id() {
        return state.attempts.get_progress(attempt);
    }
    let channel = state.transport.get_channel(&state.ledger.find_live_executor(executor)?, Lane::Control);
    timeout(PROGRESS_TIMEOUT, channel.call(&FetchProgress { attempt })).await.ok()?.ok()?
}
