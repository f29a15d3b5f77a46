//! Changes of the catalog, validated against the version that they replace.

use std::sync::Arc;
use std::time::Duration;

use fedvar_core::catalog::{Catalog, CatalogChange};
use fedvar_ledger::LedgerError;
use tokio::time::{Instant, sleep, timeout, timeout_at};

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

fn report_contention() -> ApiError {
    ApiError::busy(format!("other changes of the catalog delayed this one for {CONTENTION_TIMEOUT:?}"))
}

impl Coordinator {
    /// Commits the changes that `build_changes` derives from the current catalog, unless another
    /// commit comes first, in which case `build_changes` runs again.
    pub async fn update_catalog(
        &self,
        mut build_changes: impl FnMut(&Catalog) -> ApiResult<Vec<CatalogChange>>,
    ) -> ApiResult<Commit> {
        let deadline = Instant::now() + CONTENTION_TIMEOUT;
        let _guard = timeout_at(deadline, self.catalog_lock.write()).await.map_err(|_| report_contention())?;
        while Instant::now() < deadline {
            let previous = self.ledger.read_catalog().await?;
            let changes = build_changes(&previous)?;
            if changes.is_empty() {
                return Ok(Commit { version: previous.version, previous });
            }
            match self.ledger.change_catalog(Some(previous.version), changes).await {
                Err(LedgerError::VersionConflict { .. }) => {
                    sleep(Duration::from_millis(rand::random_range(0..MAX_CONFLICT_DELAY_MS))).await;
                }
                result => return Ok(Commit { previous, version: result? }),
            }
        }
        Err(report_contention())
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
        self.shutdown.run_until_cancelled(self.grants.wait_until_in_force(version, site)).await.ok_or_else(refuse)
    }
}
