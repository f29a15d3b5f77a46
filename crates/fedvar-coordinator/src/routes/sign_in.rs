//! `/sign-in`, through which the page gets a token from the OpenID Connect provider.

use axum::Json;
use axum::extract::State;
use axum::http::header::CACHE_CONTROL;
use axum::response::IntoResponse;
use serde::Serialize;
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::auth::{OidcVerifier, SignInGrant, SignInTokens};
use crate::error::{ApiError, ApiResult};
use crate::http::JsonBody;
use crate::state::SharedState;

const MAX_BODY_SIZE: usize = 32 << 10;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_sign_in_options))
        .routes(routes!(get_authorization))
        .routes(routes!(redeem_grant))
}

#[derive(Serialize, ToSchema)]
struct SignInOptions {
    has_provider: bool,
}

#[derive(Serialize, ToSchema)]
struct Authorization {
    /// The page adds `redirect_uri`, `state` and `code_challenge`.
    url: String,
}

fn get_provider(state: &SharedState) -> ApiResult<&OidcVerifier> {
    let refuse = || ApiError::unprocessable("no_provider", "this service has no --oidc-issuer");
    state.authenticator.get_provider().ok_or_else(refuse)
}

/// Get whether users can sign in through a provider (open)
#[utoipa::path(get, path = "/sign-in", tag = "tokens", security(()),
    responses((status = OK, description = "The options", body = SignInOptions)))]
async fn get_sign_in_options(State(state): State<SharedState>) -> Json<SignInOptions> {
    Json(SignInOptions { has_provider: state.authenticator.get_provider().is_some() })
}

/// Get the provider's authorization URL (open)
#[utoipa::path(get, path = "/sign-in/authorization", tag = "tokens", security(()),
    responses((status = OK, description = "The URL", body = Authorization)))]
async fn get_authorization(State(state): State<SharedState>) -> ApiResult<Json<Authorization>> {
    Ok(Json(Authorization { url: get_provider(&state)?.build_authorization_url().await?.into() }))
}

/// Exchange an authorization code or a refresh token for a bearer token (open)
#[utoipa::path(post, path = "/sign-in/token", tag = "tokens", security(()), request_body = SignInGrant,
    responses((status = OK, description = "The provider's tokens", body = SignInTokens)))]
async fn redeem_grant(
    State(state): State<SharedState>,
    JsonBody(grant): JsonBody<SignInGrant, MAX_BODY_SIZE>,
) -> ApiResult<impl IntoResponse> {
    let tokens = get_provider(&state)?.redeem_grant(&grant, state.get_unix_time_s()).await?;
    Ok(([(CACHE_CONTROL, "no-store")], Json(tokens)))
}
