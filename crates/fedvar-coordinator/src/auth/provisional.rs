//! Starts a query on the local catalog. The append of its audit record or its result confirms that catalog.

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use axum::http::{HeaderValue, header};
use fedvar_api::query::QueryDocument;
use fedvar_query::QuerySubmission;

use super::{Authenticated, Caller, parse_bearer_token};
use crate::error::{ApiError, ApiResult};
use crate::state::SharedState;

/// A caller whom the local catalog authenticates. Nothing is read, committed or shown for it until that is confirmed.
pub struct ProvisionalCaller {
    pub caller: Caller,
    authorization: Option<HeaderValue>,
    authentication_time_unix_s: u64,
}

impl FromRequestParts<SharedState> for ProvisionalCaller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &SharedState) -> ApiResult<Self> {
        let (authorization, now_s) = (parts.headers.get(header::AUTHORIZATION).cloned(), state.get_unix_time_s());
        let (secret, catalog) = (parse_bearer_token(authorization.as_ref())?, state.ledger.get_local_catalog());
        let caller = match Caller::authenticate(state, secret, catalog, now_s).await {
            Ok(caller) if state.ledger.is_ready() => caller,
            _ => Box::pin(Caller::from_request_parts(parts, state)).await?,
        };
        parts.extensions.insert(Authenticated::Provisionally);
        Ok(Self { caller, authorization, authentication_time_unix_s: now_s })
    }
}

impl ProvisionalCaller {
    /// `submission` has this caller's principal and catalog.
    pub async fn submit_query(
        &self,
        state: &SharedState,
        submission: Box<QuerySubmission>,
    ) -> ApiResult<QueryDocument> {
        let authenticate = |catalog| async {
            let (secret, now_s) = (parse_bearer_token(self.authorization.as_ref())?, state.get_unix_time_s());
            ApiResult::Ok(Caller::authenticate(state, secret, catalog, now_s).await?.principal)
        };
        // The token can have expired while the body arrived.
        if state.get_unix_time_s() != self.authentication_time_unix_s {
            Box::pin(authenticate(submission.catalog.clone())).await?;
        }
        state.engine.submit_provisional_query(submission, authenticate).await
    }
}
