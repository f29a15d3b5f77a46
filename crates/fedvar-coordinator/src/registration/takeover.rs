//! The restart of registrations that no coordinator is validating.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use fedvar_protocol::Name;
use fedvar_protocol::catalog::{Catalog, CatalogChange};
use fedvar_protocol::dataset::{Registration, RegistrationState};
use fedvar_query::{
    CRASH_BACKOFF, MAX_CRASH_COUNT, MIN_DELAYED_CRASH_COUNT, MIN_SERIALIZED_CRASH_COUNT, TOO_MANY_ATTEMPTS_CODE,
};
use futures::FutureExt;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::attempts::Attempt;
use super::withdrawal::UNCERTAIN_WITHDRAWAL_NOTE;
use super::{Definition, check_attempt, commit_rejection, finish_registration, validate_dataset};
use crate::error::{ApiError, ApiResult};
use crate::state::SharedState;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// A takeover repeats all validation, so it waits until an executor has been unreachable for this long.
const TAKEOVER_DELAY: Duration = Duration::from_secs(3);
const SHUTDOWN_COMMIT_TIMEOUT: Duration = Duration::from_secs(1);

/// Runs until shutdown, and then records that this node's validations ended without a crash.
///
/// Returns whether that was committed.
pub async fn take_over_registrations(state: &SharedState) -> bool {
    state.shutdown.run_until_cancelled(monitor_registrations(state)).await;
    let commit = close_registration_attempts(state, state.ledger.get_executor_id());
    matches!(timeout(SHUTDOWN_COMMIT_TIMEOUT, commit).await, Ok(Ok(())))
}

/// Records that the validations of `stopped_executor` ended without a crash.
pub async fn close_registration_attempts(state: &SharedState, stopped_executor: u64) -> ApiResult<()> {
    if !build_closing_changes(stopped_executor, &state.ledger.get_local_catalog()).is_empty() {
        state.update_catalog(|catalog| Ok(build_closing_changes(stopped_executor, catalog))).await?;
    }
    Ok(())
}

fn build_closing_changes(stopped_executor: u64, catalog: &Catalog) -> Vec<CatalogChange> {
    let close_attempt = |(id, registration): (&Name, &Arc<Registration>)| {
        get_executor(registration).filter(|&executor| executor == stopped_executor)?;
        let open_attempt_count = registration.open_attempt_count.checked_sub(1)?;
        let registration = Registration { open_attempt_count, ..Registration::clone(registration) };
        Some(CatalogChange::PutRegistration(id.clone(), registration.into()))
    };
    catalog.registrations.iter().filter_map(close_attempt).collect()
}

fn get_executor(registration: &Registration) -> Option<u64> {
    match registration.state {
        RegistrationState::Validating { executor, .. } => Some(executor),
        RegistrationState::Rejected { .. } => None,
    }
}

/// Returns whether a registration that has met [`MIN_SERIALIZED_CRASH_COUNT`] crashes is being validated.
fn has_serialized_attempt(state: &SharedState) -> bool {
    state.ledger.get_local_catalog().registrations.values().any(|registration| {
        registration.open_attempt_count > MIN_SERIALIZED_CRASH_COUNT
            && state.attempts.get_progress(registration.attempt).is_some()
    })
}

/// The leader takes over from unreachable executors, and each node takes over the attempts that it
/// committed but does not run, which happens if a client disconnects during the commit.
async fn monitor_registrations(state: &SharedState) {
    let mut orphaned_since = HashMap::new();
    loop {
        sleep(CHECK_INTERVAL).await;
        let catalog = state.ledger.get_local_catalog();
        let is_leader = state.ledger.watch_leadership().borrow().is_some();
        let previous_orphans = std::mem::take(&mut orphaned_since);
        for (id, registration) in &catalog.registrations {
            let RegistrationState::Validating { executor, request } = &registration.state else { continue };
            let is_orphaned = if *executor == state.ledger.get_executor_id() {
                state.attempts.get_progress(registration.attempt).is_none()
            } else {
                is_leader && state.ledger.find_live_executor(*executor).is_none()
            };
            if !is_orphaned {
                continue;
            }
            let since = previous_orphans.get(&registration.attempt).copied().unwrap_or_else(Instant::now);
            orphaned_since.insert(registration.attempt, since);
            let crash_count = registration.open_attempt_count;
            let is_delayed = (MIN_DELAYED_CRASH_COUNT..MAX_CRASH_COUNT).contains(&crash_count);
            if since.elapsed() < if is_delayed { CRASH_BACKOFF } else { TAKEOVER_DELAY } {
                continue;
            }
            if crash_count >= MAX_CRASH_COUNT {
                let message =
                    format!("a coordinator crashed {crash_count} times during this registration; tell the operator");
                let error = ApiError::conflict(TOO_MANY_ATTEMPTS_CODE, message)
                    .append_note(describe_interruption(&catalog, id));
                if commit_rejection(state, id, registration.attempt, &error).await.is_ok() {
                    tracing::error!(dataset = %id, %error, "gave up a registration");
                }
            } else if crash_count < MIN_SERIALIZED_CRASH_COUNT || !has_serialized_attempt(state) {
                match restart_registration(state, id, registration, request).await {
                    Ok(()) => tracing::info!(dataset = %id, "took over a registration"),
                    Err(error) => tracing::warn!(dataset = %id, %error, "cannot take over a registration"),
                }
            }
        }
    }
}

/// The interrupted attempt can have ended before its commit of withdrawals.
fn describe_interruption(catalog: &Catalog, id: &Name) -> &'static str {
    if catalog.datasets.get(id).is_some_and(|dataset| dataset.samples_path.is_some()) {
        UNCERTAIN_WITHDRAWAL_NOTE
    } else {
        ""
    }
}

async fn restart_registration(state: &SharedState, id: &Name, previous: &Registration, request: &str) -> ApiResult<()> {
    let attempt = Attempt::start(state, &previous.site, request.len())?;
    let arrival = previous.arrival;
    let registration = Arc::new(Registration {
        arrival,
        attempt: attempt.id,
        open_attempt_count: previous.open_attempt_count + 1,
        site: previous.site.clone(),
        assembly: previous.assembly.clone(),
        state: RegistrationState::Validating { executor: state.ledger.get_executor_id(), request: request.to_owned() },
    });
    let change = CatalogChange::PutRegistration(id.clone(), registration);
    let catalog = state
        .commit_checked_changes(vec![change], |catalog| check_attempt(catalog, id, previous.attempt))
        .await?
        .previous;
    *attempt.withdrawal_note.lock() = describe_interruption(&catalog, id).into();
    let validation = {
        let (state, id, attempt, request) = (state.clone(), id.clone(), attempt.clone(), request.to_owned());
        async move {
            if request.is_empty() {
                let message = "its coordinator stopped, and a request with person or sample_prefix is never stored; \
                               send the request again";
                return Err(ApiError::conflict(fedvar_api::admin::INTERRUPTED_REGISTRATION_CODE, message));
            }
            let previous = catalog.datasets.get(&id).cloned();
            let definition =
                spawn_blocking(move || Definition::parse(id, request.into(), previous.as_deref())).await??;
            validate_dataset(state, catalog, definition, attempt, arrival).await
        }
    };
    tokio::spawn(finish_registration(state.clone(), id.clone(), attempt, validation.boxed()));
    Ok(())
}
