//! `/v1/coordinators` and `/v1/workers`. A node is named by its RPC address.

use axum::extract::State;
use axum::http::StatusCode;
use fedvar_api::admin::{CoordinatorRequest, CoordinatorRole};
use fedvar_ledger::MemberRole;
use fedvar_protocol::grants::GrantTable;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::auth::{Admin, RecoveryAdmin};
use crate::error::{ApiError, ApiResult};
use crate::http::{JsonBody, Parameters, PathId};
use crate::state::SharedState;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(put_coordinator, remove_coordinator))
        .routes(routes!(declare_coordinator_lost))
        .routes(routes!(drain_worker))
        .routes(routes!(undrain_worker))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct CoordinatorParameters {
    /// The caller removes another voter next, so the members' `--peers` need not list this one yet.
    #[serde(default)]
    is_replacement: bool,
}

/// Add a running coordinator to the cluster, or change its role (admin)
#[utoipa::path(put, path = "/v1/coordinators/{address}", tag = "operation",
    params(("address" = String, Path), CoordinatorParameters), request_body = CoordinatorRequest,
    responses((status = NO_CONTENT, description = "It has caught up and has the role")))]
async fn put_coordinator(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    PathId(address): PathId,
    Parameters(parameters): Parameters<CoordinatorParameters>,
    JsonBody(request): JsonBody<CoordinatorRequest>,
) -> ApiResult<StatusCode> {
    let role = match request.role {
        CoordinatorRole::Voter => MemberRole::Voter,
        CoordinatorRole::NonVoter => MemberRole::NonVoter,
    };
    if role == MemberRole::Voter && !parameters.is_replacement {
        state.ledger.check_listed_in_peers(&address).await?;
    }
    tracing::info!(actor = %caller.principal.user, address, ?role, "adding a coordinator");
    // The change has several steps, which a task completes even if the client disconnects.
    tokio::spawn(async move { state.results.add_member(&address, role).await }).await??;
    Ok(StatusCode::NO_CONTENT)
}

/// Remove a coordinator, which can be down (admin)
#[utoipa::path(delete, path = "/v1/coordinators/{address}", tag = "operation", params(("address" = String, Path)),
    responses((status = NO_CONTENT, description = "Removed")))]
async fn remove_coordinator(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    PathId(address): PathId,
) -> ApiResult<StatusCode> {
    tracing::info!(actor = %caller.principal.user, address, "removing a coordinator");
    tokio::spawn(async move { state.results.remove_member(&address).await }).await??;
    Ok(StatusCode::NO_CONTENT)
}

/// Let restarted coordinators go on without one that is gone for good (admin)
///
/// If another coordinator's disk is an older copy, the writes that only those two held are lost.
#[utoipa::path(post, path = "/v1/coordinators/{address}/lost", tag = "operation", params(("address" = String, Path)),
    responses((status = NO_CONTENT, description = "The other coordinators are ready")))]
async fn declare_coordinator_lost(
    State(state): State<SharedState>,
    RecoveryAdmin(principal): RecoveryAdmin,
    PathId(address): PathId,
) -> ApiResult<StatusCode> {
    tracing::warn!(actor = %principal.user, address, "declaring a coordinator lost");
    state.results.declare_member_lost(&address).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Move a worker's permits to the other workers, until it restarts or is undrained (admin)
#[utoipa::path(post, path = "/v1/workers/{address}/drain", tag = "operation", params(("address" = String, Path)),
    responses((status = NO_CONTENT, description = "The worker holds no permit")))]
async fn drain_worker(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    PathId(address): PathId,
) -> ApiResult<StatusCode> {
    require_worker(&state.ledger.get_local_grants(), &address)?;
    tracing::info!(actor = %caller.principal.user, address, "draining a worker");
    if !state.grants.drain_worker(&address).await {
        let message = format!("worker {address} is the last one that serves queries; start another one first");
        return Err(ApiError::conflict("last_worker", message));
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Give a drained worker permits again (admin)
#[utoipa::path(post, path = "/v1/workers/{address}/undrain", tag = "operation", params(("address" = String, Path)),
    responses((status = NO_CONTENT, description = "The worker can hold permits")))]
async fn undrain_worker(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    PathId(address): PathId,
) -> ApiResult<StatusCode> {
    require_worker(&state.ledger.get_local_grants(), &address)?;
    tracing::info!(actor = %caller.principal.user, address, "undraining a worker");
    state.grants.undrain_worker(&address).await;
    Ok(StatusCode::NO_CONTENT)
}

fn require_worker(grants: &GrantTable, address: &str) -> ApiResult<()> {
    let is_known =
        grants.workers.values().chain(grants.expired_workers.values()).any(|entry| entry.rpc_address == address);
    is_known.then_some(()).ok_or_else(|| ApiError::not_found("worker", address))
}
