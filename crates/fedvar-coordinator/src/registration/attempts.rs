//! The validations that run at this coordinator, and their progress.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_api::admin::RegistrationProgress;
use fedvar_ledger::ExecutorId;
use fedvar_protocol::Name;
use fedvar_protocol::protocol::ReportChangedFile;
use fedvar_rpc::{Lane, Method, Router};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::changed_files::commit_changed_file;
use super::file_contigs::{FileContigBudget, FileContigReservation};
use crate::budget::{Budget, Reservation};
use crate::error::{ApiError, ApiResult};
use crate::state::{Coordinator, SharedState};

const MEMORY_BUDGET_SIZE: usize = 1 << 30;

/// Estimates of the memory that a validation needs by itself, and for each file.
const ATTEMPT_MEMORY_SIZE: usize = 1 << 20;
const FILE_MEMORY_SIZE: usize = 1 << 10;
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);

pub struct RunningAttempts {
    progress_by_attempt: Mutex<HashMap<u64, RegistrationProgress>>,
    /// In bytes, by site.
    budget: Arc<Budget<Name>>,
    file_contig_budget: FileContigBudget,
}

impl Default for RunningAttempts {
    fn default() -> Self {
        let budget = Budget::new("registrations in progress", MEMORY_BUDGET_SIZE, MEMORY_BUDGET_SIZE / 4);
        Self { progress_by_attempt: Mutex::default(), budget, file_contig_budget: FileContigBudget::default() }
    }
}

impl RunningAttempts {
    pub fn get_progress(&self, attempt: u64) -> Option<RegistrationProgress> {
        self.progress_by_attempt.lock().get(&attempt).copied()
    }
}

/// An entry in [`RunningAttempts`], which is removed when this is dropped.
pub struct Attempt {
    pub id: u64,
    pub file_contigs: FileContigReservation,
    /// Says which withdrawals are in force so far.
    pub withdrawal_note: Mutex<String>,
    state: SharedState,
    reservation: Mutex<Reservation<Name>>,
}

impl Attempt {
    /// `request_size` is the size of the request's body in bytes.
    pub fn start(state: &SharedState, site: &Name, request_size: usize) -> ApiResult<Arc<Self>> {
        let reservation = state.attempts.budget.reserve(site.clone(), ATTEMPT_MEMORY_SIZE + 2 * request_size)?;
        let id = rand::random();
        state.attempts.progress_by_attempt.lock().insert(id, RegistrationProgress::default());
        let file_contigs = FileContigReservation::new(&state.attempts.file_contig_budget);
        let withdrawal_note = Mutex::default();
        Ok(Arc::new(Self {
            id,
            file_contigs,
            withdrawal_note,
            state: state.clone(),
            reservation: Mutex::new(reservation),
        }))
    }

    pub fn describe_refusal(&self, error: ApiError) -> ApiError {
        error.append_note(&self.withdrawal_note.lock())
    }

    pub fn set_file_count(&self, file_count: usize) -> ApiResult<()> {
        self.update_progress(|progress| progress.file_count = file_count as u64);
        self.reservation.lock().grow(file_count * FILE_MEMORY_SIZE)
    }

    pub fn update_progress(&self, update: impl FnOnce(&mut RegistrationProgress)) {
        self.state.attempts.progress_by_attempt.lock().entry(self.id).and_modify(update);
    }
}

impl Drop for Attempt {
    fn drop(&mut self) {
        self.state.attempts.progress_by_attempt.lock().remove(&self.id);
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
    let (state, reported_state) = (state.clone(), state.clone());
    Router::new()
        .add_unary(move |report: ReportChangedFile| {
            let state = reported_state.clone();
            async move { commit_changed_file(&state, report).await.map_err(|error| error.message) }
        })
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
