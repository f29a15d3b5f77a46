//! Liveness and readiness probes.

use std::time::Duration;

use axum::extract::State;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::error::{ApiError, ApiResult};
use crate::state::SharedState;

/// Below the usual timeout of a probe, which is 1 s.
const QUORUM_TIMEOUT: Duration = Duration::from_millis(500);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(check_liveness)).routes(routes!(check_readiness))
}

/// Check that the process is running
#[utoipa::path(get, path = "/healthz", tag = "operation", security(()),
    responses((status = OK, description = "The process is running", body = str)))]
async fn check_liveness() -> &'static str {
    "ok\n"
}

/// Check that this coordinator can serve queries
#[utoipa::path(get, path = "/readyz", tag = "operation", security(()),
    responses((status = OK, description = "It has caught up, is not cut off from the workers, and a quorum has just confirmed its leader", body = str)))]
async fn check_readiness(State(state): State<SharedState>) -> ApiResult<&'static str> {
    state.check_readiness()?;
    if state.engine.is_isolated() {
        return Err(ApiError::unavailable("no_worker", "this coordinator cannot reach workers that its peers reach"));
    }
    // Without a third voter, such a leader cannot withdraw. It serves for as long as a worker can renew its lease.
    let has_worker =
        || state.ledger.get_local_grants().workers.values().any(|entry| entry.suspended_revision.is_none());
    if state.ledger.is_unreachable() && !has_worker() {
        return Err(ApiError::unavailable(
            "no_worker",
            "no coordinator and no worker can reach this one's RPC address",
        ));
    }
    if !state.results.is_ready() {
        let cause = state.ledger.get_holder_status().wal_wait_cause;
        let message = cause.unwrap_or_else(|| "this coordinator is copying its result segments".into());
        return Err(ApiError::unavailable("copying_segments", message));
    }
    // The ledger's own readiness outlasts an election, so that requests wait for one instead of failing.
    match tokio::time::timeout(QUORUM_TIMEOUT, state.ledger.read_catalog()).await {
        Ok(Ok(_)) => Ok("ready\n"),
        _ => Err(ApiError::unavailable("no_quorum", format!("no quorum answered within {QUORUM_TIMEOUT:?}"))),
    }
}
