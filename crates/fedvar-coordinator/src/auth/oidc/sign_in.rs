//! The page's sign-in: the authorization code flow with PKCE (RFC 7636).
//!
//! The page keeps the state and the verifier, so any coordinator can redeem a code. The coordinator calls the token
//! endpoint, because a provider need not allow cross-origin requests, and a client secret must not reach a browser.

use anyhow::Context;
use axum::http::StatusCode;
use fedvar_protocol::catalog::{Role, Token};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use url::Url;
use url::form_urlencoded::{Serializer, byte_serialize};
use utoipa::ToSchema;

use super::{OidcVerifier, create_client, parse_provider_url, read_document};
use crate::auth::hash_token;
use crate::error::{ApiError, ApiResult};

/// Anybody can send a grant, so this bounds the requests that the provider gets from one coordinator.
pub const MAX_CONCURRENT_GRANT_COUNT: usize = 32;

/// The endpoints of a provider's discovery document.
pub struct Endpoints {
    authorization_url: Url,
    token_url: Url,
}

#[derive(Deserialize, ToSchema)]
#[serde(tag = "grant_type", rename_all = "snake_case", deny_unknown_fields)]
pub enum SignInGrant {
    AuthorizationCode { code: String, code_verifier: String, redirect_uri: String },
    RefreshToken { refresh_token: String },
}

#[derive(Serialize, ToSchema)]
pub struct SignInTokens {
    /// A bearer token for this service.
    token: String,
    expires_in_s: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    refresh_token: Option<String>,
}

fn report_outage(error: anyhow::Error) -> ApiError {
    tracing::warn!(error = format!("{error:#}"), "cannot reach the OIDC provider for a sign-in");
    ApiError::unavailable("provider_unavailable", "the institution's sign-in service is unavailable")
}

fn refuse_grant(message: impl ToString) -> ApiError {
    ApiError::new(StatusCode::BAD_REQUEST, "invalid_grant", message)
}

impl OidcVerifier {
    fn get_client_id(&self) -> &str {
        let client_id = self.config.oidc_client_id.as_ref().or(self.config.oidc_audience.as_ref());
        client_id.expect("--oidc-issuer requires --oidc-audience")
    }

    async fn load_endpoints(&self) -> anyhow::Result<&Endpoints> {
        let load = async || {
            let discovery = self.fetch_discovery_document().await?;
            let parse_endpoint = |name: &str| {
                parse_provider_url(discovery[name].as_str().with_context(|| format!("the provider has no {name}"))?)
            };
            let authorization_url = parse_endpoint("authorization_endpoint")?;
            Ok(Endpoints { authorization_url, token_url: parse_endpoint("token_endpoint")? })
        };
        self.endpoints.get_or_try_init(load).await
    }

    /// Returns the URL of an authorization request, without its `redirect_uri`, `state` and `code_challenge`.
    pub async fn build_authorization_url(&self) -> ApiResult<Url> {
        let mut url = self.load_endpoints().await.map_err(report_outage)?.authorization_url.clone();
        url.query_pairs_mut().extend_pairs([
            ("response_type", "code"),
            ("client_id", self.get_client_id()),
            ("scope", &self.config.oidc_scope),
            ("code_challenge_method", "S256"),
        ]);
        Ok(url)
    }

    async fn send_grant(&self, grant: &SignInGrant) -> anyhow::Result<Value> {
        let fields: &[(&str, &str)] = match grant {
            SignInGrant::AuthorizationCode { code, code_verifier, redirect_uri } => &[
                ("grant_type", "authorization_code"),
                ("code", code),
                ("code_verifier", code_verifier),
                ("redirect_uri", redirect_uri),
            ],
            SignInGrant::RefreshToken { refresh_token } => {
                &[("grant_type", "refresh_token"), ("refresh_token", refresh_token)]
            }
        };
        let client_id = self.get_client_id();
        // A provider can refuse a client that identifies itself twice (RFC 6749, sections 2.3 and 4.1.3).
        let public_client = self.config.oidc_client_secret_file.is_none().then_some(("client_id", client_id));
        let body = Serializer::new(String::new()).extend_pairs(fields).extend_pairs(public_client).finish();
        let mut request = (create_client()?.post(self.load_endpoints().await?.token_url.clone()))
            .header("Content-Type", "application/x-www-form-urlencoded")
            .body(body);
        if let Some(path) = &self.config.oidc_client_secret_file {
            let secret = tokio::fs::read_to_string(path).await.context("cannot read --oidc-client-secret-file")?;
            // RFC 6749, section 2.3.1, encodes both before they are joined.
            let encode_text = |text: &str| byte_serialize(text.as_bytes()).collect::<String>();
            request = request.basic_auth(encode_text(client_id), Some(encode_text(secret.trim())));
        }
        let response = request.send().await?;
        // A refusal has a status of 400 or 401, and a JSON body.
        read_document(if response.status().is_client_error() { response } else { response.error_for_status()? }).await
    }

    /// Returns the provider's access token or its ID token: the accepted one that has the user's groups and role.
    pub async fn redeem_grant(&self, grant: &SignInGrant, now_s: u64) -> ApiResult<SignInTokens> {
        let _permit = self.grant_permits.try_acquire().map_err(|_| ApiError::busy("too many sign-ins are running"))?;
        let response = self.send_grant(grant).await.map_err(report_outage)?;
        let mut cause = response["error_description"].as_str().or(response["error"].as_str()).map(str::to_owned);
        let (mut accepted_tokens, mut omission) = (Vec::new(), None);
        for token in ["id_token", "access_token"].iter().filter_map(|name| response[name].as_str()) {
            match self.verify_token(token, hash_token(token), now_s).await {
                Ok(verified) => accepted_tokens.push((token, verified)),
                // The other token would sign the user in without their groups.
                Err(error) if error.code == "too_many_groups" => omission = Some(error),
                Err(error) => _ = cause.get_or_insert(error.to_string()),
            }
        }
        accepted_tokens.retain(|(_, verified)| omission.is_none() || !verified.principal.groups.is_empty());
        let count_claims = |token: &Token| (token.principal.groups.len(), token.principal.role != Role::Researcher);
        // Of two equal tokens, this is the last.
        if let Some((token, verified)) = accepted_tokens.into_iter().max_by_key(|(_, verified)| count_claims(verified))
        {
            return Ok(SignInTokens {
                token: token.to_owned(),
                expires_in_s: verified.expires_at_unix_s.saturating_sub(now_s),
                refresh_token: response["refresh_token"].as_str().map(str::to_owned),
            });
        }
        let cause = omission.map(|error| error.to_string()).or(cause);
        Err(refuse_grant(format!("the sign-in failed: {}", cause.as_deref().unwrap_or("the provider sent no token"))))
    }
}
