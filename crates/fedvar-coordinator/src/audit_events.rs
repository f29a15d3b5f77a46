//! Adds admin actions and refused tokens to the audit log.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequestParts, MatchedPath, Request};
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use fedvar_api::admin::{AuditEvent, AuditEventKind, DatasetState};
use fedvar_genome::text::{MAX_MESSAGE_LENGTH, truncate_text};
use fedvar_ledger::{LedgerResult, QueryId};
use fedvar_protocol::dataset::Dataset;
use fedvar_protocol::request_order::RequestArrival;
use fedvar_results::EventDraft;
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::{Value, json};
use tokio::sync::{oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::auth::{Caller, Observer, hash_token};
use crate::error::{ApiError, ApiResult};
use crate::http::hash_authorization;
use crate::routes::{format_registration_id, format_time, format_token_id};
use crate::state::SharedState;

/// Anybody can cause refusals, so they are counted for this long, and only so many different ones are kept.
const REFUSAL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_REFUSAL_COUNT: usize = 10;
/// How long a response waits for its event to be stored.
const RECORD_WAIT: Duration = Duration::from_secs(1);
/// A response with a resource waits this long instead, and then fails.
const RESOURCE_RECORD_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_ATTEMPT_COUNT: usize = 10;
/// The values of [`EventDraft::max_pending_size`]. Refusals cannot block a steward, and a steward cannot block an admin.
const MAX_REFUSAL_PENDING_SIZE: usize = 1 << 20;
const MAX_STEWARD_PENDING_SIZE: usize = 2 << 20;
const MAX_ADMIN_PENDING_SIZE: usize = 8 << 20;
/// The starts of a stored token and of a JWT.
const TOKEN_PREFIXES: [&str; 2] = ["fedvar_", "eyJ"];
const QUERIES_ROUTE: &str = "/v1/queries";
/// The only change that must work without a quorum.
const LOST_COORDINATOR_ROUTE: &str = "/v1/coordinators/{address}/lost";

tokio::task_local! {
    static COMMITTED_RESOURCE: watch::Sender<Option<Value>>;
}

/// Adds `document` to the event of this task's request, for a route that waits after its commit.
pub fn report_committed_resource(document: &impl Serialize) {
    let _ = COMMITTED_RESOURCE.try_with(|sender| sender.send_replace(Some(json!(document))));
}

/// The response extension with which a route adds the changed resource to its event.
#[derive(Clone)]
pub struct AuditedResource(Value);

impl AuditedResource {
    pub fn attach(document: &impl Serialize) -> axum::Extension<Self> {
        axum::Extension(Self(json!(document)))
    }
}

/// The refusals that are not stored yet.
#[derive(Default)]
pub struct PendingRefusals(Mutex<Vec<AuditEvent>>);

fn is_admin_action(method: &Method, route: &str) -> bool {
    match *method {
        Method::GET | Method::HEAD | Method::OPTIONS => route == "/v1/backup" || route.ends_with("/audit/export"),
        Method::DELETE => route.starts_with("/v1/"),
        _ => {
            route.starts_with("/v1/")
                && !route.starts_with(QUERIES_ROUTE)
                && !["/v1/annotations", "/v1/annotations/check", "/v1/lists", "/v1/watches"].contains(&route)
        }
    }
}

fn create_event(state: &SharedState, kind: AuditEventKind, authorization: &HeaderValue, request: String) -> AuditEvent {
    let digest = hash_authorization(authorization);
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

fn build_draft(event: &AuditEvent, replaced_id: Option<QueryId>, max_pending_size: usize) -> EventDraft {
    let (actor, content) = (event.user.as_deref().unwrap_or_default(), json!(event).to_string());
    EventDraft { actor: actor.into(), content: content.into(), replaced_id, max_pending_size }
}

/// Returns whether the audit log has the event.
async fn store_event(state: SharedState, draft: EventDraft) -> bool {
    for _ in 0..MAX_ATTEMPT_COUNT {
        if state.results.record_event(&draft).await.is_ok() {
            return true;
        }
        sleep(REFUSAL_INTERVAL).await;
    }
    tracing::error!(event = &*String::from_utf8_lossy(&draft.content), "cannot add an event to the audit log");
    false
}

/// Records the end of a registration whose request got 202. `outcome` has the new version of dataset `id`.
pub async fn record_registration_outcome(
    state: &SharedState,
    id: &str,
    arrival: Option<RequestArrival>,
    outcome: Result<u64, &ApiError>,
) {
    let (status, resource) = match outcome {
        Ok(version) => (StatusCode::OK, json!({"id": id, "state": DatasetState::Active, "version": version})),
        // The message can name a person.
        Err(error) => (error.status, json!({"id": id, "state": DatasetState::Rejected, "error": {"code": error.code}})),
    };
    record_registration_event(state, id, arrival, status, resource).await;
}

/// Records that the registration with `arrival` has withdrawn people from the active `dataset`.
pub async fn record_withdrawal(state: SharedState, dataset: Arc<Dataset>, arrival: Option<RequestArrival>) {
    let resource = json!({"id": dataset.id, "version": dataset.version, "withdrawn_count": dataset.withdrawn_count});
    record_registration_event(&state, &dataset.id, arrival, StatusCode::OK, resource).await;
}

async fn record_registration_event(
    state: &SharedState,
    id: &str,
    arrival: Option<RequestArrival>,
    status: StatusCode,
    mut resource: Value,
) {
    resource["registration_id"] = json!(arrival.map(format_registration_id));
    let event = AuditEvent {
        event: AuditEventKind::AdminAction,
        time: format_time(state.ledger.get_unix_time_ms()),
        user: None,
        token_id: None,
        request: Some(format!("PUT /v1/datasets/{id}")),
        status: Some(status.as_u16()),
        count: 1,
        resource: Some(resource),
    };
    store_event(state.clone(), build_draft(&event, None, MAX_ADMIN_PENDING_SIZE)).await;
}

fn count_refusal(state: &SharedState, mut refusal: AuditEvent) {
    let mut pending = state.pending_refusals.0.lock();
    if pending.is_empty() {
        let state = state.clone();
        tokio::spawn(async move {
            sleep(REFUSAL_INTERVAL).await;
            for event in std::mem::take(&mut *state.pending_refusals.0.lock()) {
                tokio::spawn(store_event(state.clone(), build_draft(&event, None, MAX_REFUSAL_PENDING_SIZE)));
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

/// The event of an admin action that is running.
struct RunningAction {
    state: SharedState,
    /// Its `request` has placeholders.
    event: AuditEvent,
    request_line: String,
    /// `request_line` may hold a token that was passed as an ID by mistake.
    may_hold_secret: bool,
    provisional_id: Option<QueryId>,
    max_pending_size: usize,
}

impl RunningAction {
    async fn record_provisional_event(&mut self) -> LedgerResult<()> {
        let mut event = self.event.clone();
        if !self.may_hold_secret {
            event.request = Some(truncate_text(&self.request_line, MAX_MESSAGE_LENGTH).to_string());
        }
        let draft = build_draft(&event, self.provisional_id, self.max_pending_size);
        self.provisional_id = Some(self.state.results.record_provisional_event(&draft).await?);
        Ok(())
    }

    /// Waits until the route ends or its client disconnects. Returns whether the outcome is stored.
    async fn record_outcome(
        mut self,
        mut resources: watch::Receiver<Option<Value>>,
        mut outcome: oneshot::Receiver<(StatusCode, Option<Value>)>,
    ) -> bool {
        let outcome = loop {
            tokio::select! {
                biased;
                outcome = &mut outcome => break outcome,
                Ok(()) = resources.changed() => {
                    self.event.resource = resources.borrow().clone();
                    let _ = self.record_provisional_event().await;
                }
            }
        };
        let (status, resource) = match outcome {
            Ok((status, resource)) => (Some(status), resource),
            Err(_) => (None, None),
        };
        if status.is_some_and(is_refusal) {
            let Some(id) = self.provisional_id else { return true };
            return self.state.results.remove_provisional_event(id).await.is_ok();
        }
        if status.map_or(!self.may_hold_secret, |status| status.is_success()) {
            self.event.request = Some(self.request_line);
        }
        let resource = resource.or_else(|| resources.borrow().clone());
        let event = AuditEvent { status: status.map(|status| status.as_u16()), resource, ..self.event };
        store_event(self.state, build_draft(&event, self.provisional_id, self.max_pending_size)).await
    }
}

/// Returns whether `path` may name a query that `caller` can change without owning it.
async fn is_foreign_query(state: &SharedState, caller: &Caller, path: &str) -> bool {
    let id = path.strip_prefix(QUERIES_ROUTE).and_then(|path| path.split('/').nth(1));
    match id.filter(|_| caller.is_admin()).map(str::parse) {
        None => false,
        Some(Ok(id)) => !state.results.get_query(id).await.is_ok_and(|record| record.owner == caller.principal.user),
        // The route also accepts a percent-encoded ID.
        Some(Err(_)) => true,
    }
}

/// Runs a request that may be an admin action, and records it even if its client disconnects or this node crashes.
async fn run_admin_action<F: Future<Output = Response>>(
    state: &SharedState,
    mut event: AuditEvent,
    route: &str,
    request: Request,
    run_handler: impl FnOnce(Request) -> F,
) -> ApiResult<Response> {
    let (mut parts, body) = request.into_parts();
    let needs_provisional_event = !parts.method.is_safe() && route != LOST_COORDINATOR_ROUTE;
    if needs_provisional_event {
        // A stale catalog could refuse a token that the route accepts.
        state.ledger.read_catalog().await?;
    }
    let caller = match Observer::from_request_parts(&mut parts, state).await {
        // The route could authenticate the caller a moment later, and would then act without an event.
        Err(error) if needs_provisional_event || error.status.is_server_error() => return Err(error),
        outcome => outcome.ok().map(|Observer(caller)| caller),
    };
    let caller = match caller.filter(|caller| caller.require_manager().is_ok()) {
        Some(caller) if route.starts_with(QUERIES_ROUTE) => {
            is_foreign_query(state, &caller, parts.uri.path()).await.then_some(caller)
        }
        caller => caller,
    };
    let Some(caller) = caller else { return Ok(run_handler(Request::from_parts(parts, body)).await) };
    event.user = Some(caller.principal.user.to_string());
    let request_line = format!("{} {}", parts.method, parts.uri);
    let is_own_token = |text| Some(format_token_id(&hash_token(text))) == event.token_id;
    let mut action = RunningAction {
        state: state.clone(),
        may_hold_secret: TOKEN_PREFIXES.iter().any(|prefix| request_line.contains(prefix))
            || request_line.split(['/', '?', '=', '&']).any(is_own_token),
        event,
        request_line,
        provisional_id: None,
        max_pending_size: if caller.is_admin() { MAX_ADMIN_PENDING_SIZE } else { MAX_STEWARD_PENDING_SIZE },
    };
    if needs_provisional_event {
        action.record_provisional_event().await?;
    }
    let ((resource_sender, resources), (outcome_sender, outcome)) = (watch::channel(None), oneshot::channel());
    let record = tokio::spawn(action.record_outcome(resources, outcome));
    let mut response = COMMITTED_RESOURCE.scope(resource_sender, run_handler(Request::from_parts(parts, body))).await;
    let resource = response.extensions_mut().remove().map(|AuditedResource(resource)| resource);
    // The provisional event lacks the resource, such as the role of a new token.
    let needs_outcome = resource.is_some();
    let _ = outcome_sender.send((response.status(), resource));
    let wait = if needs_outcome { RESOURCE_RECORD_TIMEOUT } else { RECORD_WAIT };
    if !matches!(timeout(wait, record).await, Ok(Ok(true))) && needs_outcome {
        let message = "the change is committed, but its outcome cannot be added to the audit log";
        return Err(ApiError::unavailable("no_quorum", message));
    }
    Ok(response)
}

fn is_refusal(status: StatusCode) -> bool {
    matches!(status, StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN)
}

pub async fn record_audit_events<F: Future<Output = Response>>(
    state: &SharedState,
    route: Option<&MatchedPath>,
    request: Request,
    run_handler: impl FnOnce(Request) -> F,
) -> Response {
    let (method, authorization) = (request.method().clone(), request.headers().get(header::AUTHORIZATION).cloned());
    let Some((route, authorization)) = route.zip(authorization) else { return run_handler(request).await };
    let describe = |kind| create_event(state, kind, &authorization, format!("{method} {}", route.as_str()));
    let response = match is_admin_action(&method, route.as_str()) {
        true => {
            let event = describe(AuditEventKind::AdminAction);
            Box::pin(run_admin_action(state, event, route.as_str(), request, run_handler)).await.into_response()
        }
        false => run_handler(request).await,
    };
    if is_refusal(response.status()) {
        count_refusal(
            state,
            AuditEvent { status: Some(response.status().as_u16()), ..describe(AuditEventKind::RefusedToken) },
        );
    }
    response
}
