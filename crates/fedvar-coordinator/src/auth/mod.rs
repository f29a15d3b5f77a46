//! Authentication of bearer tokens, and the rules of the roles.

mod matching;
mod oidc;
mod provisional;
mod revocation;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, ensure};
use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, StatusCode, header};
use fedvar_process::{Reloadable, load_reloadable};
use fedvar_protocol::catalog::{Catalog, Principal, Role};
use fedvar_protocol::request_order::RequestArrival;
use fedvar_protocol::{Digest, Name};
use futures::future::join_all;

pub use self::matching::MatchCaller;
pub use self::oidc::{OidcConfig, OidcVerifier, SignInGrant, SignInTokens};
pub use self::provisional::ProvisionalCaller;
pub use self::revocation::{check_request_token, track_request_token};
use crate::error::{ApiError, ApiResult};
use crate::state::SharedState;
use crate::{ADMIN_TOKEN_VARIABLE, CoordinatorConfig};

const MIN_ADMIN_TOKEN_LENGTH: usize = 16;

const MONITOR_USER: &str = "monitor";
const MONITOR_TOKEN_VARIABLE: &str = "FEDVAR_MONITOR_TOKEN";

/// Returns the key under which the catalog stores a token. Tokens are random, so no salt is needed.
pub fn hash_token(secret: &str) -> Digest {
    blake3::hash(secret.as_bytes()).into()
}

fn refuse_token(code: &'static str, message: impl ToString) -> ApiError {
    ApiError::new(StatusCode::UNAUTHORIZED, code, message)
}

fn report_unknown_token() -> ApiError {
    refuse_token("invalid_token", "the bearer token is unknown or revoked")
}

fn report_expiry() -> ApiError {
    refuse_token("expired_token", "the bearer token has expired")
}

fn check_no_recovery(catalog: &Catalog) -> ApiResult<()> {
    let message = "only the configured admin token works until `fedvar admin confirm-recovery` has run";
    if catalog.is_recovery_pending { Err(refuse_token("recovery_pending", message)) } else { Ok(()) }
}

fn get_bearer_token(headers: &HeaderMap) -> ApiResult<&str> {
    parse_bearer_token(headers.get(header::AUTHORIZATION))
}

fn parse_bearer_token(authorization: Option<&HeaderValue>) -> ApiResult<&str> {
    match authorization.and_then(|value| value.to_str().ok()?.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("Bearer") => Ok(token.trim()),
        _ => Err(refuse_token("missing_token", "the request needs the header `Authorization: Bearer TOKEN`")),
    }
}

fn load_token_digest(option: &str, path: Option<&Path>, variable: &str) -> anyhow::Result<Option<Digest>> {
    let token = match path {
        Some(path) => Some(
            std::fs::read_to_string(path)
                .with_context(|| format!("cannot read --{} {}", option.replace('_', "-"), path.display()))?,
        ),
        None => std::env::var(variable).ok(),
    };
    let token = token.as_deref().map(str::trim);
    ensure!(
        token.is_none_or(|token| token.len() >= MIN_ADMIN_TOKEN_LENGTH),
        "the token of {option} or {variable} must have at least {MIN_ADMIN_TOKEN_LENGTH} characters"
    );
    Ok(token.map(hash_token))
}

pub struct Authenticator {
    first_admin_digest: Reloadable<Option<Digest>>,
    monitor_digest: Reloadable<Option<Digest>>,
    provider: Option<OidcVerifier>,
    /// See [`MatchCaller`].
    match_provider: Option<OidcVerifier>,
}

impl Authenticator {
    pub fn new(config: &CoordinatorConfig) -> anyhow::Result<Self> {
        let load_digest = |option, path: Option<PathBuf>, variable| {
            load_reloadable(option, move || load_token_digest(option, path.as_deref(), variable))
        };
        let first_admin_digest =
            load_digest("admin_token_file", config.admin_token_file.clone(), ADMIN_TOKEN_VARIABLE)?;
        let monitor_digest =
            load_digest("monitor_token_file", config.monitor_token_file.clone(), MONITOR_TOKEN_VARIABLE)?;
        let (provider, match_provider) = (OidcVerifier::new(&config.oidc)?, OidcVerifier::for_matching(&config.oidc)?);
        Ok(Self { first_admin_digest, monitor_digest, provider, match_provider })
    }

    pub fn get_provider(&self) -> Option<&OidcVerifier> {
        self.provider.as_ref()
    }

    pub async fn refresh_provider_keys(&self) {
        let providers = self.provider.iter().chain(&self.match_provider);
        join_all(providers.map(OidcVerifier::refresh_keys_periodically)).await;
    }

    /// Returns the first admin if `digest` is that of the configured token.
    fn find_first_admin(&self, digest: Digest) -> Option<Principal> {
        let create_admin =
            || Principal { user: Principal::FIRST_ADMIN_USER.into(), role: Role::Admin, groups: Vec::new() };
        (*self.first_admin_digest.borrow() == Some(digest)).then(create_admin)
    }

    /// Returns whether only the catalog can tell that `secret` is valid.
    fn needs_catalog(&self, secret: &str) -> bool {
        let configured_digests = [*self.first_admin_digest.borrow(), *self.monitor_digest.borrow()];
        let is_jwt = self.provider.is_some() && secret.contains('.');
        !is_jwt && !configured_digests.contains(&Some(hash_token(secret)))
    }

    async fn authenticate_token(&self, secret: &str, catalog: &Catalog, now_s: u64) -> ApiResult<Principal> {
        let digest = hash_token(secret);
        if let Some(principal) = self.find_first_admin(digest) {
            return Ok(principal);
        }
        if *self.monitor_digest.borrow() == Some(digest) {
            return Ok(Principal { user: MONITOR_USER.into(), role: Role::Monitor, groups: Vec::new() });
        }
        check_no_recovery(catalog)?;
        let token = match (catalog.tokens.get(&digest), &self.provider) {
            (Some(token), _) => {
                revocation::set_request_token(digest);
                token.clone()
            }
            (None, Some(provider)) if secret.contains('.') => {
                Box::pin(provider.verify_token(secret, digest, now_s)).await?
            }
            (None, _) => return Err(report_unknown_token()),
        };
        (now_s < token.expires_at_unix_s).then(|| token.principal.clone()).ok_or_else(report_expiry)
    }
}

/// Returns the user of a request's token, if `catalog` has that token and it can submit queries.
pub fn find_stored_user<'a>(authorization: Option<&HeaderValue>, catalog: &'a Catalog, now_s: u64) -> Option<&'a Name> {
    let token = catalog.tokens.get(&hash_token(parse_bearer_token(authorization).ok()?))?;
    (now_s < token.expires_at_unix_s && token.principal.role != Role::Monitor).then_some(&token.principal.user)
}

/// The extension that marks a request whose [`Caller`] was extracted.
#[derive(Clone)]
pub enum Authenticated {
    /// The route passes a barrier after it has read the body.
    Provisionally,
    Confirmed,
}

/// An authenticated request.
pub struct Caller {
    pub principal: Principal,
    /// Has every change that was acknowledged before the request arrived, revocations included.
    pub catalog: Arc<Catalog>,
    pub arrival: RequestArrival,
}

impl FromRequestParts<SharedState> for Caller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &SharedState) -> ApiResult<Self> {
        let secret = get_bearer_token(&parts.headers)?;
        let catalog = state.ledger.read_catalog().await?;
        let caller = Self::authenticate(state, secret, catalog, state.get_unix_time_s()).await?;
        parts.extensions.insert(Authenticated::Confirmed);
        Ok(caller)
    }
}

impl Caller {
    fn new(state: &SharedState, principal: Principal, catalog: Arc<Catalog>) -> Self {
        static REQUEST_COUNT: AtomicU64 = AtomicU64::new(0);
        let arrival = RequestArrival {
            catalog_version: catalog.version,
            ledger_time_ms: state.ledger.estimate_time_ms(),
            executor: state.ledger.get_executor_id(),
            number: REQUEST_COUNT.fetch_add(1, Ordering::Relaxed),
        };
        Self { principal, catalog, arrival }
    }

    async fn authenticate(state: &SharedState, secret: &str, catalog: Arc<Catalog>, now_s: u64) -> ApiResult<Self> {
        let principal = state.authenticator.authenticate_token(secret, &catalog, now_s).await?;
        if principal.role == Role::Monitor {
            return Err(ApiError::forbidden("the monitor role can only read the metrics, the status and its identity"));
        }
        Ok(Self::new(state, principal, catalog))
    }

    pub fn is_admin(&self) -> bool {
        self.principal.role == Role::Admin
    }

    /// Returns whether the caller is an admin or the steward of `site`.
    pub fn manages_site(&self, site: &str) -> bool {
        match &self.principal.role {
            Role::Admin => true,
            Role::Steward { site: own_site } => own_site == site,
            Role::Researcher | Role::Monitor => false,
        }
    }

    /// Returns whether the caller can read the metrics and the whole status.
    pub fn monitors_cluster(&self) -> bool {
        matches!(self.principal.role, Role::Admin | Role::Monitor)
    }

    pub fn require_monitor(&self) -> ApiResult<()> {
        let refuse = || ApiError::forbidden("this request needs the admin or the monitor role");
        self.monitors_cluster().then_some(()).ok_or_else(refuse)
    }

    pub fn require_admin(&self) -> ApiResult<()> {
        self.is_admin().then_some(()).ok_or_else(|| ApiError::forbidden("this request needs the admin role"))
    }

    pub fn require_manager(&self) -> ApiResult<()> {
        let refuse = || ApiError::forbidden("this request needs the admin or the steward role");
        matches!(self.principal.role, Role::Admin | Role::Steward { .. }).then_some(()).ok_or_else(refuse)
    }

    pub fn require_site_manager(&self, site: &str) -> ApiResult<()> {
        let site_name = fedvar_genome::text::abbreviate_text(site);
        let refuse =
            || ApiError::forbidden(format!("this request needs an admin or the steward of site {site_name:?}"));
        self.manages_site(site).then_some(()).ok_or_else(refuse)
    }
}

/// An admin. Extractors run in order, so another role is refused before its body is read.
pub struct Admin(pub Caller);

impl FromRequestParts<SharedState> for Admin {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &SharedState) -> ApiResult<Self> {
        let caller = Caller::from_request_parts(parts, state).await?;
        caller.require_admin().map(|()| Self(caller))
    }
}

/// An admin or the steward of any site.
pub struct Manager(pub Caller);

impl FromRequestParts<SharedState> for Manager {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &SharedState) -> ApiResult<Self> {
        let caller = Caller::from_request_parts(parts, state).await?;
        caller.require_manager().map(|()| Self(caller))
    }
}

/// The caller of a monitoring route, which must also work without a quorum. The catalog is then
/// the local one, and can be stale, so a stored token gets 503.
pub struct Observer(pub Caller);

impl FromRequestParts<SharedState> for Observer {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &SharedState) -> ApiResult<Self> {
        let secret = get_bearer_token(&parts.headers)?;
        let current_catalog = match state.authenticator.needs_catalog(secret) {
            true => Some(state.ledger.read_catalog().await?),
            false if state.ledger.is_ready() => state.ledger.read_catalog().await.ok(),
            false => None,
        };
        let catalog = current_catalog.unwrap_or_else(|| state.ledger.get_local_catalog());
        let principal = state.authenticator.authenticate_token(secret, &catalog, state.get_unix_time_s()).await?;
        Ok(Self(Caller::new(state, principal, catalog)))
    }
}

/// An admin who may act without a quorum. Only the configured token can, because a stored one may have been revoked.
pub struct RecoveryAdmin(pub Principal);

impl FromRequestParts<SharedState> for RecoveryAdmin {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &SharedState) -> ApiResult<Self> {
        match state.authenticator.find_first_admin(hash_token(get_bearer_token(&parts.headers)?)) {
            Some(principal) => Ok(Self(principal)),
            None => Ok(Self(Admin::from_request_parts(parts, state).await?.0.principal)),
        }
    }
}
