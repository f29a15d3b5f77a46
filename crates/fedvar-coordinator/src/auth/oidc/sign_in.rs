//! The page's sign-in: the authorization code flow with PKCE (RFC 7636).
//!
//! The page keeps the state and the verifier, so any coordinator can redeem a code. The coordinator calls the token
//! endpoint, because a provider need not allow cross-origin requests, and a client secret must not reach a browser.

use anyhow::Context;
use axum::http::StatusCode;
use fedvar_protocol::catalog::{Principal, Role};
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

const DIVIDED_CLAIMS_MESSAGE: &str = "the sign-in failed: neither the access token nor the ID token has the user's name, \
    groups and role together; the provider's admin must put these claims into the access token";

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

/// Returns the index of the first principal that has the first one's user, and the groups and the role of all.
fn select_principal(principals: &[&Principal]) -> Option<usize> {
    principals.iter().position(|own| {
        let has_rights = |other: &&Principal| {
            other.groups.iter().all(|group| own.groups.contains(group))
                && (other.role == own.role || other.role == Role::Researcher)
        };
        own.user == principals[0].user && principals.iter().all(has_rights)
    })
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
        for token in ["access_token", "id_token"].iter().filter_map(|name| response[name].as_str()) {
            match self.verify_token(token, hash_token(token), now_s).await {
                Ok(verified) => accepted_tokens.push((token, verified)),
                Err(error) if error.code == "too_many_groups" => omission = Some(error.to_string()),
                Err(error) => cause = Some(error.to_string()),
            }
        }
        // If one token says that groups were left out, another without groups has left them out too.
        accepted_tokens.retain(|(_, verified)| omission.is_none() || !verified.principal.groups.is_empty());
        let principals = Vec::from_iter(accepted_tokens.iter().map(|(_, verified)| &verified.principal));
        if !principals.is_empty() {
            let index = select_principal(&principals).ok_or_else(|| refuse_grant(DIVIDED_CLAIMS_MESSAGE))?;
            let (token, verified) = &accepted_tokens[index];
            return Ok(SignInTokens {
                token: (*token).to_owned(),
                expires_in_s: verified.expires_at_unix_s.saturating_sub(now_s),
                // A renewal can lack the ID token (OpenID Connect Core, section 12.2), and would then drop its claims.
                refresh_token: response["refresh_token"].as_str().filter(|_| index == 0).map(str::to_owned),
            });
        }
        let cause = omission.or(cause);
        Err(refuse_grant(format!("the sign-in failed: {}", cause.as_deref().unwrap_or("the provider sent no token"))))
    }
}
