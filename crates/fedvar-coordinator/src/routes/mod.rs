//! The routes of the HTTP API. Each is declared once, for the router and for the OpenAPI document.

mod annotations;
mod assemblies;
mod audit;
mod audit_backup;
mod backup;
mod beacon;
mod columns;
mod datasets;
mod genes;
mod health;
mod lists;
mod metrics;
mod nodes;
mod openapi;
mod page;
mod queries;
mod secret_origins;
mod shared_servers;
mod sign_in;
mod site_access;
mod site_check;
mod site_settings;
mod sites;
mod status;
mod storage;
mod tables;
mod tokens;
mod warnings;
mod watches;

use axum::extract::{MatchedPath, Request, State};
use axum::http::{Method, StatusCode, Uri};
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use fedvar_genome::text::abbreviate_text;
use serde::Serialize;
use utoipa_axum::router::OpenApiRouter;

use crate::audit_events::{AuditedResource, record_audit_events};
use crate::auth::{check_request_token, track_request_token};
use crate::error::ApiError;
use crate::http::{append_end_marker, reserve_response_memory};
use crate::state::SharedState;

pub use audit::format_time;
pub use datasets::format_registration_id;
pub use tokens::format_token_id;

pub type ApiRouter = OpenApiRouter<SharedState>;

pub fn build_router(state: SharedState) -> Router {
    let api = ApiRouter::new()
        .merge(queries::build_routes())
        .merge(watches::build_routes())
        .merge(annotations::build_routes())
        .merge(lists::build_routes())
        .merge(tables::build_routes().route_layer(from_fn(append_end_marker)))
        .merge(beacon::build_routes(&state.beacon))
        .merge(page::build_routes())
        .merge(sign_in::build_routes())
        .merge(tokens::build_routes())
        .merge(assemblies::build_routes())
        .merge(genes::build_routes())
        .merge(columns::build_routes())
        .merge(sites::build_routes())
        .merge(site_check::build_routes())
        .merge(datasets::build_routes())
        .merge(audit::build_routes().route_layer(from_fn(append_end_marker)))
        .merge(storage::build_routes())
        .merge(nodes::build_routes())
        .merge(audit_backup::build_routes())
        .merge(backup::build_routes())
        .merge(status::build_routes())
        .merge(metrics::build_routes())
        .merge(health::build_routes());
    openapi::publish_document(api)
        .fallback(refuse_path)
        .method_not_allowed_fallback(refuse_method)
        .layer(from_fn_with_state(state.clone(), run_route))
        .with_state(state)
}

/// The routes that can wait long for an answer, so that their token is checked again before it is sent.
const ANSWER_PREFIXES: [&str; 4] = ["/v1/queries", "/v1/annotations", "/beacon", "/vlm"];

/// What every route runs in. It is one layer, because each costs several allocations and dynamic calls.
async fn run_route(State(state): State<SharedState>, request: Request, next: Next) -> Response {
    let route = request.extensions().get::<MatchedPath>().cloned();
    let shows_answer =
        route.as_ref().is_some_and(|route| ANSWER_PREFIXES.iter().any(|prefix| route.as_str().starts_with(prefix)));
    let run_handler = async |request| {
        let response = reserve_response_memory(&state, request, next).await;
        let check_token = || check_request_token(&state.ledger.get_local_catalog()).err();
        (shows_answer && response.status().is_success())
            .then(check_token)
            .flatten()
            .map_or(response, ApiError::into_response)
    };
    let mut response = track_request_token(record_audit_events(&state, route.as_ref(), request, run_handler)).await;
    // The server's metrics have the pattern of the route.
    if let Some(route) = route {
        response.extensions_mut().insert(route);
    }
    response
}

async fn refuse_path(uri: Uri) -> ApiError {
    ApiError::not_found("path", uri.path())
}

async fn refuse_method(method: Method, uri: Uri) -> ApiError {
    let message =
        format!("path {:?} does not support {}", abbreviate_text(uri.path()), abbreviate_text(method.as_str()));
    ApiError::new(StatusCode::METHOD_NOT_ALLOWED, "method_not_allowed", message)
}

/// Returns the response to a `PUT` that replaced an entry or created one.
fn acknowledge_put(was_present: bool, document: impl Serialize) -> Response {
    (if was_present { StatusCode::OK } else { StatusCode::CREATED }, AuditedResource::attach(&document), Json(document))
        .into_response()
}
