//! Starts a query on the local catalog while a distant voter confirms that catalog, which saves a round trip.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::FromRequestParts;
use axum::http::request::Parts;
use fedvar_api::query::QueryDocument;
use fedvar_protocol::catalog::Catalog;
use fedvar_query::{ProvisionalSubmission, QuerySubmission};
use tokio::time::timeout;

use super::{Authenticated, Caller, get_bearer_token};
use crate::error::{ApiError, ApiResult};
use crate::state::SharedState;

/// A near voter answers within this time, and then nothing runs before the confirmation.
const NEAR_VOTER_TIMEOUT: Duration = Duration::from_millis(5);

/// A caller whom the local catalog authenticates. Nothing is committed or shown for it until that is confirmed.
pub struct ProvisionalCaller {
    pub caller: Caller,
    secret: String,
}

impl FromRequestParts<SharedState> for ProvisionalCaller {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &SharedState) -> ApiResult<Self> {
        let (secret, catalog) = (get_bearer_token(&parts.headers)?.to_owned(), state.ledger.get_local_catalog());
        let caller = match Caller::authenticate(state, &secret, catalog).await {
            Ok(caller) if state.ledger.is_ready() => caller,
            _ => Caller::from_request_parts(parts, state).await?,
        };
        parts.extensions.insert(Authenticated::Provisionally);
        Ok(Self { caller, secret })
    }
}

impl ProvisionalCaller {
    /// `submission` has this caller's principal and catalog. If the catalog is outdated, the query starts again.
    pub async fn submit_query(&self, state: &SharedState, submission: QuerySubmission) -> ApiResult<QueryDocument> {
        let provisional = ProvisionalSubmission::default();
        let (key, principal) = (submission.idempotency_key.clone(), &self.caller.principal);
        let mut barrier = pin!(state.engine.confirm_catalog(principal, key.as_deref()));
        if !state.engine.is_refusing_queries()
            && let Ok(catalog) = timeout(state.results.get_barrier_delay() + NEAR_VOTER_TIMEOUT, &mut barrier).await
        {
            return self.submit_on_catalog(state, submission, catalog?, &provisional).await;
        }
        let mut attempt = Box::pin(state.engine.submit_provisional_query(submission.clone(), &provisional));
        let (catalog, early_result) = tokio::select! {
            biased;
            result = &mut attempt => match result {
                // A busy response shows nothing of the catalog, and the barrier is slow when the service is busy.
                Err(error) if error.code == "busy" => return Err(error.into()),
                result => (barrier.await?, Some(result)),
            },
            catalog = &mut barrier => (catalog?, None),
        };
        if catalog.version != submission.catalog.version {
            drop(attempt);
            return self.submit_on_catalog(state, submission, catalog, &provisional).await;
        }
        provisional.confirmation.cancel();
        Ok(match early_result {
            Some(result) => result?,
            None => attempt.await?,
        })
    }

    async fn submit_on_catalog(
        &self,
        state: &SharedState,
        submission: QuerySubmission,
        catalog: Arc<Catalog>,
        provisional: &ProvisionalSubmission,
    ) -> ApiResult<QueryDocument> {
        let Caller { principal, catalog, .. } = Caller::authenticate(state, &self.secret, catalog).await?;
        provisional.confirmation.cancel();
        Ok(state
            .engine
            .submit_provisional_query(QuerySubmission { principal, catalog, ..submission }, provisional)
            .await?)
    }
}
