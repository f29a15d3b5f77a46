//! Changes of the catalog, validated against the version that they replace.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use fedvar_genome::text::abbreviate_text;
use fedvar_ledger::{LedgerError, LedgerResult, StagedChanges};
use fedvar_protocol::catalog::{Catalog, CatalogChange, Site};
use futures::TryFutureExt;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::auth::{Caller, check_request_token};
use crate::error::{ApiError, ApiResult};
use crate::state::Coordinator;

/// How long a change waits for other changes.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CONFLICT_DELAY_MS: u64 = 20;

pub struct Commit {
    /// The catalog that the changes were validated against.
    pub previous: Arc<Catalog>,
    pub version: u64,
}

pub fn resolve_site<'a>(catalog: &'a Catalog, id: &str) -> ApiResult<&'a Arc<Site>> {
    let refuse =
        || ApiError::unprocessable("unknown_site", format!("site {:?} is not registered", abbreviate_text(id)));
    catalog.sites.get(id).ok_or_else(refuse)
}

/// Fails if `is_changed`, or if `deletion` was committed after the request of `caller` arrived.
pub fn check_not_superseded(
    catalog: &Catalog,
    caller: &Caller,
    deletion: CatalogChange,
    is_changed: bool,
) -> ApiResult<()> {
    if is_changed || catalog.recent_deletions.may_contain(&deletion, caller.catalog.version) {
        let key = String::from_utf8_lossy(&deletion.get_key().0).into_owned();
        let message = format!(
            "another request has changed or deleted {key} since this one arrived; check it, and send this one again if it still applies"
        );
        return Err(ApiError::conflict("catalog_changed", message));
    }
    Ok(())
}

fn report_contention() -> ApiError {
    ApiError::busy(format!("other changes of the catalog delayed this one for {CONTENTION_TIMEOUT:?}"))
}

impl Coordinator {
    /// Commits what `stage_changes` derives from the current catalog, and repeats both if another commit comes first.
    async fn compare_and_set<F>(&self, mut stage_changes: impl FnMut(&Catalog) -> ApiResult<F>) -> ApiResult<Commit>
    where
        F: Future<Output = LedgerResult<Arc<StagedChanges>>>,
    {
        let deadline = Instant::now() + CONTENTION_TIMEOUT;
        let _guard = timeout_at(deadline, self.catalog_lock.write()).await.map_err(|_| report_contention())?;
        // A commit shows that its catalog was current, so only a refusal or a conflict needs the barrier.
        let mut local_catalog = Some(self.ledger.get_local_catalog());
        while Instant::now() < deadline {
            let is_confirmed = local_catalog.is_none();
            let previous = match local_catalog.take() {
                Some(catalog) => catalog,
                None => self.ledger.read_catalog().await?,
            };
            let staging = match check_request_token(&previous).and_then(|()| stage_changes(&previous)) {
                Err(_) if !is_confirmed => continue,
                result => result?,
            };
            let staged = staging.await?;
            match self.ledger.commit_staged_changes(Some(previous.version), &staged).await {
                Err(LedgerError::VersionConflict { .. }) => {
                    sleep(Duration::from_millis(rand::random_range(0..MAX_CONFLICT_DELAY_MS))).await;
                }
                result => return Ok(Commit { previous, version: result? }),
            }
        }
        Err(report_contention())
    }

    /// Commits the small changes that `build_changes` derives from the catalog that they replace.
    pub async fn update_catalog(
        &self,
        mut build_changes: impl FnMut(&Catalog) -> ApiResult<Vec<CatalogChange>>,
    ) -> ApiResult<Commit> {
        self.compare_and_set(|catalog| Ok(self.ledger.stage_changes(build_changes(catalog)?).map_ok(Arc::new))).await
    }

    /// Like [`Self::update_catalog`], but a 404 waits until the catalog is in force, because the request can be the
    /// repetition of an interrupted deletion.
    pub async fn commit_deletion(
        &self,
        build_changes: impl FnMut(&Catalog) -> ApiResult<Vec<CatalogChange>>,
    ) -> ApiResult<Commit> {
        let result = self.update_catalog(build_changes).await;
        if result.as_ref().is_err_and(|error| error.status == StatusCode::NOT_FOUND) {
            self.wait_until_in_force(self.ledger.get_local_catalog().version, None).await?;
        }
        result
    }

    /// Commits `changes`, which can be large, if `check` accepts the catalog that they replace.
    ///
    /// They are replicated first, so the time in which another commit conflicts does not depend on their size.
    pub async fn commit_checked_changes(
        &self,
        changes: Vec<CatalogChange>,
        check: impl Fn(&Catalog) -> ApiResult<()>,
    ) -> ApiResult<Commit> {
        let staged = Arc::new(self.ledger.stage_changes(changes).await?);
        self.compare_and_set(|catalog| check(catalog).map(|()| ready(Ok(staged.clone())))).await
    }

    /// Commits changes that are valid in every catalog.
    pub async fn commit_changes(&self, changes: Vec<CatalogChange>) -> ApiResult<u64> {
        let _guard = timeout(CONTENTION_TIMEOUT, self.catalog_lock.read()).await.map_err(|_| report_contention())?;
        Ok(self.ledger.change_catalog(None, changes).await?)
    }

    /// Waits until no worker acts on a catalog before `version`, and until the grants of `site` are within its cap.
    pub async fn wait_until_in_force(&self, version: u64, site: Option<&str>) -> ApiResult<()> {
        let refuse = || {
            let message = "the change is committed, but this coordinator stopped before it was in force everywhere";
            ApiError::unavailable("shutting_down", message)
        };
        self.engine.purge_hot_blocks().await;
        self.shutdown.run_until_cancelled(self.grants.wait_until_in_force(version, site)).await.ok_or_else(refuse)
    }
}
