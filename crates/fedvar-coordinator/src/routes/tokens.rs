//! `/v1/tokens` and `/v1/identity`.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use fedvar_api::admin::{CreatedToken, Identity, RoleName, TokenDocument, TokenList, TokenRequest};
use fedvar_protocol::Digest;
use fedvar_protocol::catalog::{Catalog, CatalogChange, Principal, Role, Token};
use fedvar_protocol::request_order::LEDGER_TIME_TOLERANCE_MS;
use jiff::Timestamp;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::audit_events::AuditedResource;
use crate::auth::{Admin, Observer, hash_token};
use crate::catalog::resolve_site;
use crate::error::{ApiError, ApiResult};
use crate::http::{JsonBody, PathId};
use crate::state::SharedState;
use crate::validation::{check_range, parse_groups, parse_label};

const DAY_S: u64 = 24 * 3600;
const DEFAULT_LIFETIME_S: u64 = 90 * DAY_S;
const MAX_LIFETIME_S: u64 = 3650 * DAY_S;

/// A token stays listed for this long after it expires. A later creation removes it.
const EXPIRED_RETENTION_S: u64 = 30 * DAY_S;

/// A token's ID is this many bytes of its hash.
const ID_SIZE: usize = 12;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(create_token, list_tokens))
        .routes(routes!(get_token, revoke_token))
        .routes(routes!(get_identity))
        .routes(routes!(remove_user))
}

fn describe_principal(principal: &Principal) -> Identity {
    let (role, site) = match &principal.role {
        Role::Researcher => (RoleName::Researcher, None),
        Role::Steward { site } => (RoleName::Steward, Some(site.to_string())),
        Role::Admin => (RoleName::Admin, None),
        Role::Monitor => (RoleName::Monitor, None),
    };
    let groups = principal.groups.iter().map(ToString::to_string).collect();
    Identity { user: principal.user.to_string(), role, site, groups }
}

pub fn format_token_id(digest: &Digest) -> String {
    hex::encode(&digest[..ID_SIZE])
}

fn describe_token(digest: &Digest, token: &Token) -> TokenDocument {
    TokenDocument {
        id: format_token_id(digest),
        identity: describe_principal(&token.principal),
        expires_at: Timestamp::from_second(token.expires_at_unix_s as i64).unwrap_or(Timestamp::MAX).to_string(),
    }
}

fn find_token<'a>(catalog: &'a Catalog, id: &str) -> ApiResult<(&'a Digest, &'a Arc<Token>)> {
    let mut lower_bound = Digest::default();
    let is_valid = hex::decode_to_slice(id, &mut lower_bound[..ID_SIZE]).is_ok();
    let entry = catalog.tokens.range(lower_bound..).next();
    // The message omits `id`, which can be a secret that was passed by mistake.
    let refuse = || ApiError::new(StatusCode::NOT_FOUND, "not_found", "no token has this id");
    entry.filter(|(digest, _)| is_valid && digest[..ID_SIZE] == lower_bound[..ID_SIZE]).ok_or_else(refuse)
}

/// Create a token (admin)
#[utoipa::path(post, path = "/v1/tokens", tag = "tokens", request_body = TokenRequest,
    responses((status = OK, description = "The token, whose secret is returned only here", body = CreatedToken)))]
async fn create_token(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    JsonBody(request): JsonBody<TokenRequest>,
) -> ApiResult<impl IntoResponse> {
    let prefix = Principal::PROVIDER_PREFIX;
    if request.user.starts_with(prefix) {
        return Err(ApiError::invalid_field("user", &request.user, "has the prefix of the OIDC provider's users"));
    }
    let role = match (request.role, &request.site) {
        (RoleName::Researcher, None) => Role::Researcher,
        (RoleName::Admin, None) => Role::Admin,
        (RoleName::Monitor, None) => Role::Monitor,
        (RoleName::Steward, Some(site)) => Role::Steward { site: site.into() },
        (RoleName::Steward, None) => return Err(ApiError::malformed("role \"steward\" needs the field site")),
        (_, Some(site)) => return Err(ApiError::invalid_field("site", site, "needs role \"steward\"")),
    };
    let principal =
        Principal { user: parse_label("user", &request.user)?, role, groups: parse_groups(&request.groups)? };
    let lifetime_s =
        check_range("expires_in_s", request.expires_in_s.unwrap_or(DEFAULT_LIFETIME_S), 1..=MAX_LIFETIME_S)?;
    let now_s = state.get_unix_time_s();
    // The clock is truncated to seconds, and one more keeps the token valid for its whole lifetime.
    let token = Arc::new(Token { principal, expires_at_unix_s: now_s + 1 + lifetime_s });
    let secret = format!("fedvar_{}", hex::encode(rand::random::<[u8; 32]>()));
    let digest = hash_token(&secret);

    let obsolete_tokens =
        caller.catalog.tokens.iter().filter(|(_, token)| token.expires_at_unix_s + EXPIRED_RETENTION_S < now_s);
    let mut changes: Vec<_> = obsolete_tokens.take(16).map(|(digest, _)| CatalogChange::DeleteToken(*digest)).collect();
    changes.push(CatalogChange::PutToken(digest, token.clone()));
    let check_site = |catalog: &Catalog| request.site.iter().try_for_each(|site| resolve_site(catalog, site).map(drop));
    state.commit_checked_changes(changes, check_site).await?;
    let document = describe_token(&digest, &token);
    tracing::info!(actor = %caller.principal.user, token_id = document.id, user = request.user, "created a token");
    Ok((AuditedResource::attach(&document), Json(CreatedToken { token: secret, document })))
}

/// List the tokens, without their secrets (admin)
#[utoipa::path(get, path = "/v1/tokens", tag = "tokens",
    responses((status = OK, description = "The tokens, sorted by user", body = TokenList)))]
async fn list_tokens(Admin(caller): Admin) -> Json<TokenList> {
    let mut tokens: Vec<_> =
        caller.catalog.tokens.iter().map(|(digest, token)| describe_token(digest, token)).collect();
    tokens.sort_by(|left, right| left.identity.user.cmp(&right.identity.user));
    Json(TokenList { tokens })
}

/// Get a token, without its secret (admin)
#[utoipa::path(get, path = "/v1/tokens/{id}", tag = "tokens", params(("id" = String, Path)),
    responses((status = OK, description = "The token", body = TokenDocument)))]
async fn get_token(Admin(caller): Admin, PathId(id): PathId) -> ApiResult<Json<TokenDocument>> {
    let (digest, token) = find_token(&caller.catalog, &id)?;
    Ok(Json(describe_token(digest, token)))
}

/// Revoke a token (admin)
#[utoipa::path(delete, path = "/v1/tokens/{id}", tag = "tokens", params(("id" = String, Path)),
    responses((status = NO_CONTENT, description = "No coordinator accepts the token in a later request")))]
async fn revoke_token(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    PathId(id): PathId,
) -> ApiResult<StatusCode> {
    let (&digest, _) = find_token(&caller.catalog, &id)?;
    state.commit_changes(vec![CatalogChange::DeleteToken(digest)]).await?;
    tracing::info!(actor = %caller.principal.user, token_id = id, "revoked a token");
    Ok(StatusCode::NO_CONTENT)
}

/// Revoke all tokens of a user (admin)
///
/// A later holder of the name cannot read or list the user's queries. The audit log keeps them.
#[utoipa::path(delete, path = "/v1/users/{id}", tag = "tokens", params(("id" = String, Path)),
    responses((status = NO_CONTENT, description = "The name can be given to somebody else")))]
async fn remove_user(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    PathId(user): PathId,
) -> ApiResult<StatusCode> {
    let (user, mut removal_time_ms) = (parse_label("user", &user)?, 0);
    let has_queries = !state.results.list_queries(&user, 1).await.is_ok_and(|queries| queries.is_empty());
    let has_watches = state.watches.has_watches(&user).await?;
    let build_changes = |catalog: &Catalog| {
        let tokens = catalog.tokens.iter().filter(|(_, token)| token.principal.user == user);
        let mut changes: Vec<_> = tokens.map(|(digest, _)| CatalogChange::DeleteToken(*digest)).collect();
        // A mistyped name must not look like a success.
        if changes.is_empty() && !has_queries && !has_watches && !catalog.user_removal_times_ms.contains_key(&user) {
            return Err(ApiError::not_found("user", &user));
        }
        removal_time_ms = state.ledger.estimate_time_ms() + LEDGER_TIME_TOLERANCE_MS;
        changes.push(CatalogChange::RemoveUser(user.clone(), removal_time_ms));
        Ok(changes)
    };
    state.update_catalog(build_changes).await?;
    // If the commit was slow, the user can have queries from after `removal_time_ms`.
    let min_removal_time_ms = state.ledger.get_clock().time_ms + LEDGER_TIME_TOLERANCE_MS;
    if removal_time_ms < min_removal_time_ms {
        removal_time_ms = min_removal_time_ms;
        state.commit_changes(vec![CatalogChange::RemoveUser(user.clone(), removal_time_ms)]).await?;
    }
    tracing::info!(actor = %caller.principal.user, %user, "removed a user");
    // The next holder's query IDs must be after the removal.
    while state.ledger.get_clock().time_ms <= removal_time_ms {
        tokio::time::sleep(Duration::from_millis(100)).await;
        state.ledger.read_catalog().await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Get the caller's user, role and groups
#[utoipa::path(get, path = "/v1/identity", tag = "tokens",
    responses((status = OK, description = "The caller", body = Identity)))]
async fn get_identity(Observer(caller): Observer) -> Json<Identity> {
    Json(describe_principal(&caller.principal))
}
