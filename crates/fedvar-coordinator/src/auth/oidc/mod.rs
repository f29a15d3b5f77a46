//! JSON Web Tokens from one OpenID Connect provider.

mod jwt;
mod sign_in;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use fedvar_protocol::Digest;
use fedvar_protocol::catalog::{Principal, Role, Token};
use fedvar_protocol::network::is_secure_url;
use jsonwebtoken::jwk::{Jwk, PublicKeyUse};
use jsonwebtoken::{AlgorithmFamily, DecodingKey};
use parking_lot::RwLock;
use quick_cache::sync::Cache;
use serde_json::Value;
use tokio::sync::{Mutex, OnceCell, Semaphore};
use url::Url;

use self::jwt::{Header, UnverifiedJwt};
use self::sign_in::{Endpoints, MAX_CONCURRENT_GRANT_COUNT};
pub use self::sign_in::{SignInGrant, SignInTokens};
use super::refuse_token;
use crate::error::{ApiError, ApiResult};
use crate::validation::parse_label;

const KEY_REFRESH_INTERVAL: Duration = Duration::from_secs(300);

/// The least time between two loads, however many tokens name an unknown key.
const MIN_LOAD_INTERVAL: Duration = Duration::from_secs(2);

/// How long keys stay in use while the provider is unreachable.
const MAX_KEY_AGE: Duration = Duration::from_secs(24 * 3600);
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_DOCUMENT_SIZE: usize = 1 << 20;

/// Applies to `nbf` only. A token is never accepted after its `exp`.
const CLOCK_TOLERANCE_S: u64 = 60;
const VERIFIED_TOKEN_COUNT: usize = 10_000;

#[derive(Clone, Debug, clap::Args)]
pub struct OidcConfig {
    /// The URL of an OpenID Connect provider whose JWTs are accepted, as its `iss` claim spells it.
    #[arg(long, value_name = "URL", requires = "oidc_audience")]
    pub oidc_issuer: Option<String>,
    /// The `aud` claim that a JWT must have.
    #[arg(long, value_name = "TEXT", requires = "oidc_issuer")]
    pub oidc_audience: Option<String>,
    /// The client with which the page signs in [default: the audience].
    #[arg(long, value_name = "ID", requires = "oidc_issuer")]
    pub oidc_client_id: Option<String>,
    /// A file with the secret of that client, unless it is a public one.
    #[arg(long, value_name = "FILE", requires = "oidc_issuer")]
    pub oidc_client_secret_file: Option<PathBuf>,
    /// The scopes that the page requests, separated by spaces.
    #[arg(long, value_name = "SCOPES", default_value = "openid")]
    pub oidc_scope: String,
    /// A JSON Web Key Set to use instead of the one that the provider publishes.
    #[arg(long, value_name = "FILE", requires = "oidc_issuer")]
    pub oidc_jwks_file: Option<PathBuf>,
    /// The claim that names the user.
    #[arg(long, value_name = "CLAIM", default_value = "sub")]
    pub oidc_user_claim: String,
    /// The claim that lists the user's groups.
    #[arg(long, value_name = "CLAIM", default_value = "groups")]
    pub oidc_groups_claim: String,
    /// The claim whose value `admin` or `steward:SITE` grants that role [default: every user is a researcher].
    #[arg(long, value_name = "CLAIM", requires = "oidc_issuer")]
    pub oidc_role_claim: Option<String>,
    /// The URL of the provider of another network, such as seqr's. Only `/vlm/match` accepts its JWTs.
    #[arg(long, value_name = "URL", requires = "vlm_audience")]
    pub vlm_issuer: Option<String>,
    /// The `aud` claim that those JWTs must have.
    #[arg(long, value_name = "TEXT", requires = "vlm_issuer")]
    pub vlm_audience: Option<String>,
}

struct KeySet {
    keys: Vec<(Option<String>, DecodingKey)>,
    loaded_at: Instant,
    /// Belongs to the keys, so that a token does not outlive a withdrawn key.
    verified_tokens: Cache<Digest, Arc<Token>>,
}

impl KeySet {
    /// Keeps the public keys that sign. A symmetric key in a published set would let anyone sign.
    fn parse(document: &Value) -> anyhow::Result<Self> {
        let parse_key = |entry: &Value| {
            let jwk: Jwk = serde_json::from_value(entry.clone()).ok()?;
            let key = DecodingKey::from_jwk(&jwk).ok().filter(|key| key.family() != AlgorithmFamily::Hmac)?;
            matches!(jwk.common.public_key_use, None | Some(PublicKeyUse::Signature))
                .then_some((jwk.common.key_id, key))
        };
        // A set without a signature key is valid, and withdraws the previous ones.
        let keys = document["keys"]
            .as_array()
            .context("the key set has no list of keys")?
            .iter()
            .filter_map(parse_key)
            .collect();
        Ok(Self { keys, loaded_at: Instant::now(), verified_tokens: Cache::new(VERIFIED_TOKEN_COUNT) })
    }

    /// A token can omit `kid` if the set has one key.
    fn find_key(&self, header: &Header) -> Option<&DecodingKey> {
        let matches_header = |id: &Option<String>| *id == header.kid || (header.kid.is_none() && self.keys.len() == 1);
        self.keys.iter().find(|(id, _)| matches_header(id)).map(|(_, key)| key)
    }
}

fn parse_provider_url(text: &str) -> anyhow::Result<Url> {
    let url = Url::parse(text).with_context(|| format!("invalid provider URL {text:?}"))?;
    ensure!(is_secure_url(&url), "provider URL {url} must use https");
    Ok(url)
}

fn create_client() -> reqwest::Result<reqwest::Client> {
    reqwest::Client::builder().http1_only().redirect(reqwest::redirect::Policy::none()).timeout(FETCH_TIMEOUT).build()
}

async fn fetch_document(url: &str) -> anyhow::Result<Value> {
    read_document(create_client()?.get(parse_provider_url(url)?).send().await?.error_for_status()?).await
}

async fn read_document(mut response: reqwest::Response) -> anyhow::Result<Value> {
    let url = response.url().clone();
    let mut content = Vec::new();
    while let Some(chunk) = response.chunk().await? {
        content.extend_from_slice(&chunk);
        ensure!(content.len() <= MAX_DOCUMENT_SIZE, "{url} exceeds the limit of {MAX_DOCUMENT_SIZE} bytes");
    }
    serde_json::from_slice(&content).with_context(|| format!("{url} is not JSON"))
}

/// Returns the claim `name`, or else the nested claim whose path it is, such as `realm_access.roles`.
fn find_claim<'a>(claims: &'a Value, name: &str) -> &'a Value {
    claims.get(name).unwrap_or_else(|| name.split('.').fold(claims, |parent, key| &parent[key]))
}

/// Returns whether claim `name` is distributed (OpenID Connect Core 5.6.2), or replaced by Entra ID's `hasgroups`.
fn has_omitted_claim(claims: &Value, name: &str) -> bool {
    let has_marker = claims["_claim_names"].get(name).is_some()
        || (name == "groups" && claims.get("hasgroups").is_some_and(|value| value != false));
    has_marker && find_claim(claims, name).is_null()
}

/// Returns the strings of a claim that is one string or a list.
fn list_strings(claim: &Value) -> impl Iterator<Item = &str> {
    claim.as_array().map_or(std::slice::from_ref(claim), Vec::as_slice).iter().filter_map(Value::as_str)
}

pub struct OidcVerifier {
    config: OidcConfig,
    issuer: String,
    /// The label of the metric that tells whether the keys were loaded.
    reload_name: &'static str,
    keys: RwLock<Option<Arc<KeySet>>>,
    last_load_at: Mutex<Option<Instant>>,
    endpoints: OnceCell<Endpoints>,
    grant_permits: Semaphore,
}

impl OidcVerifier {
    /// Returns `None` if `config` names no provider.
    pub fn new(config: &OidcConfig) -> anyhow::Result<Option<Self>> {
        let Some(issuer) = config.oidc_issuer.clone() else { return Ok(None) };
        parse_provider_url(&issuer).context("invalid --oidc-issuer")?;
        Ok(Some(Self {
            config: config.clone(),
            issuer,
            reload_name: "oidc_keys",
            keys: RwLock::default(),
            last_load_at: Mutex::default(),
            endpoints: OnceCell::new(),
            grant_permits: Semaphore::new(MAX_CONCURRENT_GRANT_COUNT),
        }))
    }

    /// Returns `None` if `config` names no provider for `/vlm/match`.
    pub fn for_matching(config: &OidcConfig) -> anyhow::Result<Option<Self>> {
        ensure!(
            config.vlm_issuer.is_none()
                || (&config.vlm_issuer, &config.vlm_audience) != (&config.oidc_issuer, &config.oidc_audience),
            "--oidc-issuer and --oidc-audience would accept the JWTs of --vlm-issuer on every route; remove them"
        );
        config
            .vlm_issuer
            .iter()
            .try_for_each(|url| parse_provider_url(url).map(drop))
            .context("invalid --vlm-issuer")?;
        let verifier = Self::new(&OidcConfig {
            oidc_issuer: config.vlm_issuer.clone(),
            oidc_audience: config.vlm_audience.clone(),
            oidc_jwks_file: None,
            oidc_user_claim: "sub".into(),
            ..config.clone()
        })?;
        Ok(verifier.map(|verifier| Self { reload_name: "vlm_keys", ..verifier }))
    }

    /// Returns whether `jwt` states this provider and its audience. It verifies nothing.
    pub fn is_addressee(&self, jwt: &str) -> bool {
        let claims = UnverifiedJwt::parse(jwt).and_then(|jwt| jwt.decode_claims().ok());
        claims.is_some_and(|claims| self.check_addressee(&claims).is_ok())
    }

    async fn fetch_discovery_document(&self) -> anyhow::Result<Value> {
        let url = format!("{}/.well-known/openid-configuration", self.issuer.trim_end_matches('/'));
        let discovery = fetch_document(&url).await?;
        ensure!(discovery["issuer"] == self.issuer, "{url} names another issuer");
        Ok(discovery)
    }

    async fn load_keys(&self) -> anyhow::Result<KeySet> {
        if let Some(path) = &self.config.oidc_jwks_file {
            let content = tokio::fs::read(path).await.with_context(|| format!("cannot read {}", path.display()))?;
            return KeySet::parse(&serde_json::from_slice(&content)?);
        }
        let discovery = self.fetch_discovery_document().await?;
        KeySet::parse(&fetch_document(discovery["jwks_uri"].as_str().context("the provider has no jwks_uri")?).await?)
    }

    /// Loads the keys unless that was tried a moment ago. A failure keeps the previous keys.
    async fn refresh_keys(&self) {
        let mut last_load_at = self.last_load_at.lock().await;
        if last_load_at.is_none_or(|time| time.elapsed() >= MIN_LOAD_INTERVAL) {
            // Set before the load as well, because a client that disconnects cancels it.
            *last_load_at = Some(Instant::now());
            let outcome = self.load_keys().await;
            fedvar_process::record_reload_outcome(self.reload_name, outcome.is_ok());
            match outcome {
                Ok(keys) => *self.keys.write() = Some(Arc::new(keys)),
                Err(error) => tracing::warn!(error = format!("{error:#}"), "cannot load the OIDC provider's keys"),
            }
            *last_load_at = Some(Instant::now());
        }
    }

    pub async fn refresh_keys_periodically(&self) {
        let mut reload_requests = fedvar_process::subscribe_to_reloads();
        loop {
            self.refresh_keys().await;
            if tokio::time::timeout(KEY_REFRESH_INTERVAL, reload_requests.changed()).await.is_ok() {
                *self.last_load_at.lock().await = None;
            }
        }
    }

    fn get_keys(&self) -> Option<Arc<KeySet>> {
        self.keys.read().clone().filter(|keys| keys.loaded_at.elapsed() < MAX_KEY_AGE)
    }

    /// Returns what `jwt`, whose hash is `digest`, grants. The caller checks the expiry of a cached result.
    pub async fn verify_token(&self, jwt: &str, digest: Digest, now_s: u64) -> ApiResult<Arc<Token>> {
        if let Some(token) = self.get_keys().and_then(|keys| keys.verified_tokens.get(&digest)) {
            return Ok(token);
        }
        let jwt = UnverifiedJwt::parse(jwt).ok_or_else(|| refuse_token("invalid_token", "the JWT is malformed"))?;
        // A provider can replace a key that has no `kid`, or keep its `kid`.
        let has_signer =
            |keys: Arc<KeySet>| keys.find_key(&jwt.header).is_some_and(|key| jwt.verify_signature(key).is_ok());
        if !self.get_keys().is_some_and(has_signer) {
            self.refresh_keys().await;
        }
        let report_outage =
            || ApiError::unavailable("provider_unavailable", "the OIDC provider's keys are unavailable");
        let keys = self.get_keys().ok_or_else(report_outage)?;
        let key =
            keys.find_key(&jwt.header).ok_or_else(|| refuse_token("invalid_token", "the JWT's key is unknown"))?;

        let claims = (jwt.verify_signature(key))
            .and_then(|claims| self.validate_claims(&claims, now_s).map(|()| claims))
            .map_err(|error| refuse_token("invalid_token", format!("the JWT is invalid: {error}")))?;
        let token = Arc::new(self.parse_claims(&claims)?);
        if token.expires_at_unix_s > now_s {
            keys.verified_tokens.insert(digest, token.clone());
        }
        Ok(token)
    }

    fn check_addressee(&self, claims: &Value) -> anyhow::Result<()> {
        let audience = self.config.oidc_audience.as_deref();
        ensure!(claims["iss"] == self.issuer, "its iss is not {}", self.issuer);
        ensure!(list_strings(&claims["aud"]).any(|name| Some(name) == audience), "its aud is not this service");
        Ok(())
    }

    fn validate_claims(&self, claims: &Value, now_s: u64) -> anyhow::Result<()> {
        self.check_addressee(claims)?;
        ensure!(claims["exp"].is_number(), "it has no exp");
        // Every logout token and security event token has such an object, with or without a `typ` (RFC 8417).
        ensure!(!claims["events"].is_object(), "it is a logout token or another security event");
        let has_started =
            |start: &Value| start.as_f64().is_some_and(|start_s| start_s <= (now_s + CLOCK_TOLERANCE_S) as f64);
        ensure!(claims.get("nbf").is_none_or(has_started), "its nbf is not a time in the past");
        Ok(())
    }

    fn parse_claims(&self, claims: &Value) -> ApiResult<Token> {
        let OidcConfig { oidc_user_claim, oidc_groups_claim, oidc_role_claim, .. } = &self.config;
        let user = parse_label(
            &format!("JWT claim {oidc_user_claim}"),
            find_claim(claims, oidc_user_claim).as_str().unwrap_or_default(),
        )
        .map_err(|error| refuse_token("invalid_token", error))?;
        let list_roles = || oidc_role_claim.iter().flat_map(|claim| list_strings(find_claim(claims, claim)));
        let role = match list_roles().find_map(|role| role.strip_prefix("steward:")) {
            _ if list_roles().any(|role| role == "admin") => Role::Admin,
            Some(site) => Role::Steward { site: site.into() },
            None => Role::Researcher,
        };
        if has_omitted_claim(claims, oidc_groups_claim) {
            let message = format!(
                "the provider has left the claim {oidc_groups_claim} out of the JWT, as Entra ID does above 200 groups; \
                 its admin must limit that claim to the groups that are assigned to the application"
            );
            return Err(refuse_token("too_many_groups", message));
        }
        let groups = list_strings(find_claim(claims, oidc_groups_claim)).map(Into::into).collect();
        Ok(Token {
            principal: Principal { user: format!("{}{user}", Principal::PROVIDER_PREFIX).into(), role, groups },
            expires_at_unix_s: claims["exp"].as_f64().unwrap_or_default() as u64,
        })
    }
}
