//! The control endpoint. Its requests do not count against the cap.

use std::sync::Arc;

use axum::extract::State;
use axum::routing::{get, put};
use axum::{Json, Router};
use http::StatusCode;

use crate::server::SiteState;

type Site = State<Arc<SiteState>>;

pub(crate) fn build_control_router(site: Arc<SiteState>) -> Router {
    let get_counters = async |State(site): Site| Json(*site.counters.lock());
    let reset_counters = async |State(site): Site| Json(site.reset_counters());
    let get_behavior = async |State(site): Site| Json(*site.behavior.lock());
    let set_behavior = async |State(site): Site, Json(behavior)| {
        site.set_behavior(behavior).map_err(|error| (StatusCode::UNPROCESSABLE_ENTITY, error.to_string()))
    };
    let set_fault = async |State(site): Site, Json(fault)| site.set_fault(fault).await;
    Router::new()
        .route("/counters", get(get_counters).delete(reset_counters))
        .route("/behavior", get(get_behavior).put(set_behavior))
        .route("/fault", put(set_fault))
        .with_state(site)
}
