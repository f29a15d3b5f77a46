//! Checks the token of a request again at its commit, because it can be revoked while the request waits.

use std::cell::Cell;

use fedvar_protocol::Digest;
use fedvar_protocol::catalog::Catalog;

use super::report_unknown_token;
use crate::error::ApiResult;

tokio::task_local! {
    /// The stored token that authenticated the request of this task.
    static REQUEST_TOKEN: Cell<Option<Digest>>;
}

pub fn track_request_token<F: Future>(request: F) -> impl Future<Output = F::Output> {
    REQUEST_TOKEN.scope(Cell::new(None), request)
}

pub(super) fn set_request_token(digest: Digest) {
    let _ = REQUEST_TOKEN.try_with(|token| token.set(Some(digest)));
}

/// Fails if this task serves a request whose stored token is not in `catalog`.
pub fn check_request_token(catalog: &Catalog) -> ApiResult<()> {
    match REQUEST_TOKEN.try_with(Cell::get) {
        Ok(Some(digest)) if !catalog.tokens.contains_key(&digest) => Err(report_unknown_token()),
        _ => Ok(()),
    }
}
