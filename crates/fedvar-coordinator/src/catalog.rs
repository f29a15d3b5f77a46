//! Changes of the catalog, validated against the version that they replace. Concurrent ones share a commit.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use axum::http::StatusCode;
use fedvar_genome::text::abbreviate_text;
use fedvar_ledger::{LedgerError, LedgerResult, StagedChanges};
use fedvar_protocol::catalog::{Catalog, CatalogChange, Site};
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, TryFutureExt};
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

/// The changes of one request, in both forms.
#[derive(Clone)]
struct PreparedChanges {
    changes: Vec<CatalogChange>,
    staged: StagedChanges,
}

/// The first version of a batch, once it is committed.
type BatchOutcome = Shared<BoxFuture<'static, LedgerResult<u64>>>;

/// Requests that are committed together, each with its own version. Each was validated against the catalog with the
/// changes of those before it.
pub struct CatalogBatch {
    expected_version: u64,
    /// It lacks `last_changes`, which are applied only if another request follows.
    catalog: Arc<Catalog>,
    last_changes: Vec<CatalogChange>,
    request_count: u64,
    staged: StagedChanges,
    outcome: BatchOutcome,
}

impl CatalogBatch {
    /// Returns the catalog that the next request replaces, or `None` if the batch takes no further request.
    fn predict_catalog(&mut self) -> Option<Arc<Catalog>> {
        for change in std::mem::take(&mut self.last_changes) {
            Arc::make_mut(&mut self.catalog).apply_change(self.expected_version + self.request_count, change);
        }
        (!self.staged.is_full() && !self.catalog.is_partially_restored()).then(|| self.catalog.clone())
    }
}

/// What becomes of a request once the batch that it has seen is committed.
enum Admission {
    Joined { previous: Arc<Catalog>, request_index: u64 },
    Refused(ApiError),
    Postponed,
}

impl Coordinator {
    /// Commits the batch once the requests that now wait for the lock have joined it.
    fn start_batch(&self, catalog: Arc<Catalog>, PreparedChanges { changes, staged }: PreparedChanges) -> CatalogBatch {
        let (ledger, lock) = (self.ledger.clone(), self.catalog_lock.clone());
        let commit = tokio::spawn(async move {
            let mut guard = lock.write().await;
            let batch = guard.take().expect("only this task removes the batch");
            ledger.commit_staged_changes(Some(batch.expected_version), &batch.staged).await
        });
        let describe_abort = |error| Err(LedgerError::NoQuorum(format!("the commit was interrupted: {error}")));
        let outcome = commit.unwrap_or_else(describe_abort).boxed().shared();
        CatalogBatch {
            expected_version: catalog.version,
            catalog,
            last_changes: changes,
            request_count: 1,
            staged,
            outcome,
        }
    }

    /// Commits what `prepare_changes` derives from the current catalog, and repeats both if another commit comes first.
    async fn compare_and_set<F>(&self, mut prepare_changes: impl FnMut(&Catalog) -> ApiResult<F>) -> ApiResult<Commit>
    where
        F: Future<Output = LedgerResult<PreparedChanges>>,
    {
        let mut prepare_changes =
            |catalog: &Catalog| check_request_token(catalog).and_then(|()| prepare_changes(catalog));
        // A commit shows that its catalog was current, so only a refusal or a conflict needs the barrier.
        let (deadline, mut needs_barrier) = (Instant::now() + CONTENTION_TIMEOUT, false);
        while Instant::now() < deadline {
            let mut guard = timeout_at(deadline, self.catalog_lock.write()).await.map_err(|_| report_contention())?;
            let (admission, outcome) = if let Some(batch) = &mut *guard {
                let admission = match batch.predict_catalog().map(|catalog| (prepare_changes(&catalog), catalog)) {
                    None => Admission::Postponed,
                    Some((Err(error), _)) => Admission::Refused(error),
                    Some((Ok(preparation), previous)) => {
                        let PreparedChanges { changes, staged } = preparation.await?;
                        batch.staged.append_version(&staged);
                        (batch.last_changes, batch.request_count) = (changes, batch.request_count + 1);
                        Admission::Joined { previous, request_index: batch.request_count - 1 }
                    }
                };
                (admission, batch.outcome.clone())
            } else {
                let previous =
                    if needs_barrier { self.ledger.read_catalog().await? } else { self.ledger.get_local_catalog() };
                let preparation = match prepare_changes(&previous) {
                    Err(_) if !std::mem::replace(&mut needs_barrier, true) => continue,
                    result => result?,
                };
                let batch = guard.insert(self.start_batch(previous.clone(), preparation.await?));
                (Admission::Joined { previous, request_index: 0 }, batch.outcome.clone())
            };
            drop(guard);
            match (outcome.await, admission) {
                (Err(LedgerError::VersionConflict { .. }), _) => {
                    needs_barrier = true;
                    sleep(Duration::from_millis(rand::random_range(0..MAX_CONFLICT_DELAY_MS))).await;
                }
                (outcome, Admission::Joined { previous, request_index }) => {
                    return Ok(Commit { previous, version: outcome? + request_index });
                }
                (Ok(_), Admission::Refused(error)) => return Err(error),
                (Err(_), Admission::Refused(_)) | (_, Admission::Postponed) => {}
            }
        }
        Err(report_contention())
    }

    async fn prepare_changes(&self, changes: Vec<CatalogChange>) -> LedgerResult<PreparedChanges> {
        Ok(PreparedChanges { staged: self.ledger.stage_changes(changes.clone()).await?, changes })
    }

    /// Commits the small changes that `build_changes` derives from the catalog that they replace.
    pub async fn update_catalog(
        &self,
        mut build_changes: impl FnMut(&Catalog) -> ApiResult<Vec<CatalogChange>>,
    ) -> ApiResult<Commit> {
        self.compare_and_set(|catalog| Ok(self.prepare_changes(build_changes(catalog)?))).await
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
        self.commit_prepared_changes(self.prepare_changes(changes).await?, check).await
    }

    /// Like [`Self::commit_checked_changes`], but it can use the disk space below `--min-free-disk-mib`.
    pub async fn commit_urgent_changes(
        &self,
        changes: Vec<CatalogChange>,
        check: impl Fn(&Catalog) -> ApiResult<()>,
    ) -> ApiResult<Commit> {
        let staged = self.ledger.stage_urgent_changes(changes.clone()).await?;
        self.commit_prepared_changes(PreparedChanges { changes, staged }, check).await
    }

    async fn commit_prepared_changes(
        &self,
        prepared: PreparedChanges,
        check: impl Fn(&Catalog) -> ApiResult<()>,
    ) -> ApiResult<Commit> {
        self.compare_and_set(|catalog| check(catalog).map(|()| ready(Ok(prepared.clone())))).await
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
