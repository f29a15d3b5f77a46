//! Liveness and readiness probes.

use axum::extract::State;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::error::ApiResult;
use crate::state::SharedState;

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
    responses((status = OK, description = "It has caught up and is in contact with a leader", body = str)))]
async fn check_readiness(State(state): State<SharedState>) -> ApiResult<&'static str> {
    state.check_readiness().map(|()| "ready\n")
}
