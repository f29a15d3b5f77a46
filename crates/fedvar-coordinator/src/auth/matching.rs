//! The callers of `/vlm/match`. The nodes of that network send one token to each other, so it opens no other route.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use fedvar_protocol::catalog::{Principal, Role};

use super::{Caller, check_no_recovery, get_bearer_token, hash_token, report_expiry};
use crate::error::{ApiError, ApiResult};
use crate::state::SharedState;

/// Any [`Caller`], or the holder of a JWT of `--vlm-issuer`, who is a researcher without groups.
pub struct MatchCaller(pub Caller);

impl FromRequestParts<SharedState> for MatchCaller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &SharedState) -> ApiResult<Self> {
        let secret = get_bearer_token(&parts.headers)?;
        let Some(provider) =
            state.authenticator.match_provider.as_ref().filter(|provider| provider.is_addressee(secret))
        else {
            return Caller::from_request_parts(parts, state).await.map(Self);
        };
        let (catalog, now_s) = (state.ledger.read_catalog().await?, state.get_unix_time_s());
        check_no_recovery(&catalog)?;
        let token = provider.verify_token(secret, hash_token(secret), now_s).await?;
        if now_s >= token.expires_at_unix_s {
            return Err(report_expiry());
        }
        let subject = &token.principal.user[Principal::PROVIDER_PREFIX.len()..];
        let user = format!("{}vlm:{subject}", Principal::PROVIDER_PREFIX).into();
        Ok(Self(Caller::new(state, Principal { user, role: Role::Researcher, groups: Vec::new() }, catalog)))
    }
}
