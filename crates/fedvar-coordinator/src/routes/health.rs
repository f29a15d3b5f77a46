//! Probes and metrics.

use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::auth::Observer;
use crate::error::{ApiError, ApiResult};
use crate::state::SharedState;

const OPENMETRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(check_liveness)).routes(routes!(check_readiness)).routes(routes!(get_metrics))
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
    if state.shutdown.is_cancelled() {
        return Err(ApiError::unavailable("shutting_down", "this coordinator is shutting down"));
    }
    if !state.ledger.is_ready() {
        return Err(ApiError::unavailable("no_quorum", "this coordinator is catching up or has no leader"));
    }
    Ok("ready\n")
}

/// Get Prometheus metrics (admin)
#[utoipa::path(get, path = "/metrics", tag = "operation",
    responses((status = OK, description = "OpenMetrics text", body = str)))]
async fn get_metrics(State(state): State<SharedState>, Observer(caller): Observer) -> ApiResult<impl IntoResponse> {
    caller.require_admin()?;
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &state.registry).map_err(ApiError::internal)?;
    Ok(([(header::CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)], text))
}
