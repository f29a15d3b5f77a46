//! `/v1/watches` and `/v1/watch-events`.

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use fedvar_api::watch::{WatchDocument, WatchEventPage, WatchList, WatchRequest};
use fedvar_protocol::catalog::Principal;
use fedvar_watches::{Credential, WatchUser};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::ApiRouter;
use super::queries::{IdempotencyKey, PageParameters};
use crate::auth::Caller;
use crate::error::ApiResult;
use crate::http::{JsonBody, Parameters, PathId};
use crate::state::SharedState;
use crate::validation::check_range;

/// Holds the longest list, with 200 bytes for each entry.
const MAX_BODY_SIZE: usize = 2 << 20;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(create_watch, list_watches))
        .routes(routes!(get_watch, delete_watch))
        .routes(routes!(list_events_of_watch))
        .routes(routes!(list_events))
}

async fn identify_user(state: &SharedState, caller: &Caller) -> ApiResult<WatchUser> {
    let principal = caller.principal.clone();
    let credential = if principal.user.starts_with(Principal::PROVIDER_PREFIX) {
        Credential::from_provider(&principal, state.get_unix_time_s())
    } else if caller.catalog.tokens.values().any(|token| token.principal.user == principal.user) {
        Credential::StoredTokens
    } else {
        Credential::ConfiguredToken
    };
    let user = WatchUser { principal, credential };
    state.watches.refresh_credential(&user).await?;
    Ok(user)
}

/// Watch a count for new carriers
#[utoipa::path(post, path = "/v1/watches", tag = "watches", request_body = WatchRequest,
    params(("Idempotency-Key" = Option<String>, Header, description = "A user's repeated key returns the same watch")),
    responses((status = CREATED, description = "The watch", body = WatchDocument)))]
async fn create_watch(
    State(state): State<SharedState>,
    caller: Caller,
    IdempotencyKey(key): IdempotencyKey,
    JsonBody(request): JsonBody<WatchRequest, MAX_BODY_SIZE>,
) -> ApiResult<(StatusCode, Json<WatchDocument>)> {
    let user = identify_user(&state, &caller).await?;
    Ok((StatusCode::CREATED, Json(state.watches.create_watch(&user, &caller.catalog, request, key).await?)))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ListParameters {
    /// Only this user's watches. The default is the caller, and everybody for an admin.
    owner: Option<String>,
    /// The `next_cursor` of the previous page.
    cursor: Option<String>,
}

/// List watches, oldest first (their owner or an admin)
#[utoipa::path(get, path = "/v1/watches", tag = "watches", params(ListParameters),
    responses((status = OK, description = "Watches with up to 10,000 targets", body = WatchList)))]
async fn list_watches(
    State(state): State<SharedState>,
    caller: Caller,
    Parameters(ListParameters { owner, cursor }): Parameters<ListParameters>,
) -> ApiResult<Json<WatchList>> {
    let name = identify_user(&state, &caller).await?.principal.user;
    if owner.as_ref().is_some_and(|owner| name != owner) {
        caller.require_admin()?;
    }
    let owner = owner.map(Into::into).or((!caller.is_admin()).then_some(name));
    Ok(Json(state.watches.list_watches(&caller.catalog, owner, cursor.as_deref()).await?))
}

/// Get a watch (its owner or an admin)
#[utoipa::path(get, path = "/v1/watches/{id}", tag = "watches", params(("id" = String, Path)),
    responses((status = OK, description = "The watch", body = WatchDocument)))]
async fn get_watch(
    State(state): State<SharedState>,
    caller: Caller,
    PathId(id): PathId,
) -> ApiResult<Json<WatchDocument>> {
    let user = identify_user(&state, &caller).await?;
    Ok(Json(state.watches.get_watch(&user, &caller.catalog, &id).await?))
}

/// Delete a watch and its events (its owner or an admin)
#[utoipa::path(delete, path = "/v1/watches/{id}", tag = "watches", params(("id" = String, Path)),
    responses((status = NO_CONTENT, description = "Deleted")))]
async fn delete_watch(State(state): State<SharedState>, caller: Caller, PathId(id): PathId) -> ApiResult<StatusCode> {
    let user = identify_user(&state, &caller).await?;
    state.watches.delete_watch(&user, &caller.catalog, &id).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn read_event_page(
    state: SharedState,
    caller: Caller,
    id: Option<&str>,
    page: PageParameters,
) -> ApiResult<Json<WatchEventPage>> {
    let limit = check_range("limit", page.limit.unwrap_or(1000), 1..=10_000)? as usize;
    let user = identify_user(&state, &caller).await?;
    Ok(Json(state.watches.list_events(&user, caller.catalog, id, page.cursor.as_deref(), limit).await?))
}

/// List the events of a watch, oldest first (its owner or an admin)
#[utoipa::path(get, path = "/v1/watches/{id}/events", tag = "watches", params(("id" = String, Path), PageParameters),
    responses((status = OK, description = "The events", body = WatchEventPage)))]
async fn list_events_of_watch(
    State(state): State<SharedState>,
    caller: Caller,
    PathId(id): PathId,
    Parameters(page): Parameters<PageParameters>,
) -> ApiResult<Json<WatchEventPage>> {
    read_event_page(state, caller, Some(&id), page).await
}

/// List the events of all of the caller's watches, oldest first
#[utoipa::path(get, path = "/v1/watch-events", tag = "watches", params(PageParameters),
    responses((status = OK, description = "The events", body = WatchEventPage)))]
async fn list_events(
    State(state): State<SharedState>,
    caller: Caller,
    Parameters(page): Parameters<PageParameters>,
) -> ApiResult<Json<WatchEventPage>> {
    read_event_page(state, caller, None, page).await
}
