//! Adds admin actions and refused tokens to the audit log.

use std::time::Duration;

use axum::extract::{FromRequestParts, MatchedPath, Request, State};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use fedvar_api::admin::{AuditEvent, AuditEventKind};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::auth::{Observer, hash_token};
use crate::routes::{format_time, format_token_id};
use crate::state::SharedState;

/// Anybody can cause refusals, so they are counted for this long, and only so many different ones are kept.
const REFUSAL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REFUSAL_COUNT: usize = 10;
/// How long a response waits for its event to be stored.
const RECORD_WAIT: Duration = Duration::from_secs(1);
const MAX_ATTEMPT_COUNT: usize = 10;

/// The response extension with which a route adds the changed resource to its event.
#[derive(Clone)]
pub struct AuditedResource(serde_json::Value);

impl AuditedResource {
    pub fn attach(document: &impl Serialize) -> axum::Extension<Self> {
        axum::Extension(Self(serde_json::json!(document)))
    }
}

/// The refusals that are not stored yet.
#[derive(Default)]
pub struct PendingRefusals(Mutex<Vec<AuditEvent>>);

fn is_admin_action(method: &Method, route: &str) -> bool {
    match *method {
        Method::GET | Method::HEAD | Method::OPTIONS => route == "/v1/backup" || route.ends_with("/audit/export"),
        _ => route.starts_with("/v1/") && !route.starts_with("/v1/queries") && route != "/v1/lists",
    }
}

fn create_event(state: &SharedState, kind: AuditEventKind, authorization: &HeaderValue, request: String) -> AuditEvent {
    let secret = authorization.to_str().ok().and_then(|value| value.split_once(' '));
    let digest = secret.map(|(_, secret)| hash_token(secret.trim()));
    let token = digest.and_then(|digest| state.ledger.get_local_catalog().tokens.get(&digest).cloned());
    AuditEvent {
        event: kind,
        time: format_time(state.ledger.get_unix_time_ms()),
        user: token.map(|token| token.principal.user.to_string()),
        token_id: digest.as_ref().map(format_token_id),
        request: Some(request),
        status: None,
        count: 1,
        resource: None,
    }
}

async fn store_event(state: SharedState, event: AuditEvent) {
    let (user, content) = (event.user.as_deref().unwrap_or_default(), serde_json::json!(event).to_string());
    for _ in 0..MAX_ATTEMPT_COUNT {
        if state.results.record_event(user.into(), content.clone().into()).await.is_ok() {
            return;
        }
        sleep(REFUSAL_INTERVAL).await;
    }
    tracing::error!(event = content, "cannot add an event to the audit log");
}

fn count_refusal(state: &SharedState, mut refusal: AuditEvent) {
    let mut pending = state.pending_refusals.0.lock();
    if pending.is_empty() {
        let state = state.clone();
        tokio::spawn(async move {
            sleep(REFUSAL_INTERVAL).await;
            for event in std::mem::take(&mut *state.pending_refusals.0.lock()) {
                tokio::spawn(store_event(state.clone(), event));
            }
        });
    }
    let find_index = |refusal: &AuditEvent| {
        pending.iter().position(|event| (&event.token_id, &event.request) == (&refusal.token_id, &refusal.request))
    };
    if pending.len() >= MAX_REFUSAL_COUNT && find_index(&refusal).is_none() {
        refusal = AuditEvent { user: None, token_id: None, request: None, ..refusal };
    }
    match find_index(&refusal) {
        Some(index) => pending[index].count += 1,
        None => pending.push(refusal),
    }
}

/// Runs a request that may be an admin action, and records it even if its client disconnects.
async fn run_admin_action(state: &SharedState, mut event: AuditEvent, request: Request, next: Next) -> Response {
    let (mut parts, body) = request.into_parts();
    let caller = match Observer::from_request_parts(&mut parts, state).await {
        // The route could authenticate the caller a moment later, and would then act without an event.
        Err(error) if error.status.is_server_error() => return error.into_response(),
        outcome => outcome.ok().map(|Observer(caller)| caller),
    };
    let Some(caller) = caller.filter(|caller| caller.require_manager().is_ok()) else {
        return next.run(Request::from_parts(parts, body)).await;
    };
    event.user = Some(caller.principal.user.to_string());
    let (request_line, (sender, receiver), state) =
        (format!("{} {}", parts.method, parts.uri), oneshot::channel(), state.clone());
    let record = tokio::spawn(async move {
        if let Ok((status, resource)) = receiver.await {
            if is_refusal(status) {
                return;
            }
            let request = if status.is_success() { Some(request_line) } else { event.request };
            event = AuditEvent { status: Some(status.as_u16()), resource, request, ..event };
        }
        store_event(state, event).await;
    });
    let mut response = next.run(Request::from_parts(parts, body)).await;
    let resource = response.extensions_mut().remove().map(|AuditedResource(resource)| resource);
    let _ = sender.send((response.status(), resource));
    let _ = timeout(RECORD_WAIT, record).await;
    response
}

fn is_refusal(status: StatusCode) -> bool {
    matches!(status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN)
}

pub async fn record_audit_events(State(state): State<SharedState>, request: Request, next: Next) -> Response {
    let (method, authorization) = (request.method().clone(), request.headers().get(header::AUTHORIZATION).cloned());
    let Some((route, authorization)) = request.extensions().get::<MatchedPath>().cloned().zip(authorization) else {
        return next.run(request).await;
    };
    let describe = |kind| create_event(&state, kind, &authorization, format!("{method} {}", route.as_str()));
    let response = match is_admin_action(&method, route.as_str()) {
        true => Box::pin(run_admin_action(&state, describe(AuditEventKind::AdminAction), request, next)).await,
        false => next.run(request).await,
    };
    if is_refusal(response.status()) {
        count_refusal(
            &state,
            AuditEvent { status: Some(response.status().as_u16()), ..describe(AuditEventKind::RefusedToken) },
        );
    }
    response
}
