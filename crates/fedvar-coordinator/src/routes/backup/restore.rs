//! The restore of a backup, whose stage is in the catalog.
//!
//! The sites stay paused until the catalog is whole, so that no query gets a complete answer from a part of the datasets.

use std::io;
use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use fedvar_ledger::{Backup, CatalogOutline, RecordTransaction, RestoreRequest, RestoreStep};
use fedvar_protocol::catalog::{BackupIdentity, Catalog, CatalogChange, RestoreStage};
use fedvar_protocol::codec;
use fedvar_results::backup_file::{BackupReader, MAX_FRAME_SIZE};
use tokio::task::spawn_blocking;

use crate::auth::Admin;
use crate::error::{ApiError, ApiResult};
use crate::http::RawBody;
use crate::state::SharedState;

/// The decompressed size of a catalog that arrives in one request.
const MAX_CATALOG_SIZE: u64 = 1 << 30;

pub fn check_whole_catalog(catalog: &Catalog) -> ApiResult<()> {
    if catalog.is_partially_restored() {
        let remedy = match catalog.restore {
            Some(_) => "repeat `fedvar admin restore` with the same file, or restore into a new cluster",
            None => "version 0.2 began that restore, so restore into a new cluster",
        };
        let message = format!("the catalog holds only a part of a backup; {remedy}");
        return Err(ApiError::conflict("restore_unfinished", message));
    }
    Ok(())
}

struct Restore {
    state: SharedState,
    backup: BackupIdentity,
}

impl Restore {
    /// Returns `None` unless the last restore in `catalog` is that of this backup.
    fn get_stage(&self, catalog: &Catalog) -> Option<RestoreStage> {
        catalog.restore.and_then(|(backup, stage)| (backup == self.backup).then_some(stage))
    }

    /// Commits `changes` and `stage` if the catalog is being restored and passes `check`. Does nothing once it is whole.
    async fn commit_step(
        &self,
        mut changes: Vec<CatalogChange>,
        stage: RestoreStage,
        check: impl Fn(&Catalog) -> ApiResult<()>,
    ) -> ApiResult<()> {
        let current_stage = self.get_stage(&self.state.ledger.get_local_catalog());
        if matches!(current_stage, Some(RestoreStage::AuditLog | RestoreStage::Finished)) {
            return Ok(());
        }
        changes.push(CatalogChange::SetRestoreStage(self.backup, stage));
        let check_stage = |catalog: &Catalog| match self.get_stage(catalog) {
            Some(RestoreStage::Catalog) => check(catalog),
            _ => Err(ApiError::conflict("no_restore_pending", "no restore of this backup's catalog is in progress")),
        };
        self.state.commit_checked_changes(changes, check_stage).await.map(drop)
    }

    /// Accepts a catalog that is empty, or that an interrupted restore of this backup left.
    fn check_restorable(&self, catalog: &Catalog, saved: &Catalog) -> ApiResult<()> {
        if self.get_stage(catalog) == Some(RestoreStage::Catalog) {
            return Ok(());
        }
        check_whole_catalog(catalog)?;
        let sites = self.state.ledger.number_sites(saved.sites.values().map(Arc::as_ref));
        if sites.intersects(&self.state.ledger.read_manifest().header.erased_sites) {
            let message = "this cluster has erased a site of the backup, and would erase its new results too; \
                           restore into a new cluster";
            return Err(ApiError::conflict("catalog_not_empty", message));
        }
        let is_empty = catalog.registrations.is_empty()
            && catalog.sites.is_empty()
            && catalog.datasets.is_empty()
            && catalog.assemblies.iter().all(|(id, assembly)| saved.assemblies.get(id) == Some(assembly));
        let message = "a backup can only be restored into an empty catalog; --audit-only adds its audit log to any";
        is_empty.then_some(()).ok_or_else(|| ApiError::conflict("catalog_not_empty", message))
    }

    async fn begin_catalog(&self, outline: CatalogOutline) -> ApiResult<()> {
        let catalog = self.state.ledger.get_local_catalog();
        if catalog.is_recovery_pending && self.get_stage(&catalog) == Some(RestoreStage::AuditLog) {
            return Ok(());
        }
        let (mut changes, mut saved) = (outline.changes, Catalog::default());
        for change in &mut changes {
            saved.apply_change(0, change.clone());
            if let CatalogChange::PutSite(site) = change {
                Arc::make_mut(site).paused = true;
            }
        }
        changes.push(CatalogChange::SetRecoveryPending(true));
        changes.push(CatalogChange::SetRestoreStage(self.backup, RestoreStage::Catalog));
        self.state.commit_checked_changes(changes, |catalog| self.check_restorable(catalog, &saved)).await?;
        if !outline.erased_sites.is_empty() {
            let numbers = self.state.ledger.assign_site_numbers(outline.erased_sites.clone()).await?;
            self.state.results.erase_sites(outline.erased_sites.iter().map(|site| numbers[site]).collect()).await?;
        }
        Ok(self.state.ledger.begin_restore(self.backup).await?)
    }

    /// Each dataset needs its own catalog version.
    async fn add_dataset(&self, change: CatalogChange) -> ApiResult<()> {
        self.commit_step(vec![change], RestoreStage::Catalog, |_| Ok(())).await
    }

    async fn add_records(&self, transaction: RecordTransaction) -> ApiResult<()> {
        if self.get_stage(&self.state.ledger.get_local_catalog()) == Some(RestoreStage::Catalog) {
            self.state.ledger.commit_records(transaction).await?;
        }
        Ok(())
    }

    async fn finish_catalog(&self, CatalogOutline { mut changes, dataset_ids, .. }: CatalogOutline) -> ApiResult<()> {
        changes.retain(|change| matches!(change, CatalogChange::PutSite(_)));
        let stage = if self.backup.audit_end_unix_ms > 0 { RestoreStage::AuditLog } else { RestoreStage::Finished };
        let check_datasets = |catalog: &Catalog| match dataset_ids.iter().find(|id| !catalog.datasets.contains_key(*id))
        {
            Some(id) => Err(ApiError::conflict("restore_unfinished", format!("dataset {id} is not restored"))),
            None => Ok(()),
        };
        self.commit_step(changes, stage, check_datasets).await?;
        tracing::info!(dataset_count = dataset_ids.len(), "restored the catalog of a backup");
        Ok(())
    }

    async fn finish_audit_log(&self) -> ApiResult<()> {
        let catalog = self.state.ledger.get_local_catalog();
        check_whole_catalog(&catalog)?;
        if self.get_stage(&catalog) == Some(RestoreStage::AuditLog) {
            let change = CatalogChange::SetRestoreStage(self.backup, RestoreStage::Finished);
            let build_changes = |catalog: &Catalog| Ok(Vec::from_iter(self.get_stage(catalog).map(|_| change.clone())));
            self.state.update_catalog(build_changes).await?;
        }
        Ok(())
    }
}

/// Returns the catalog and the parts of the audit log.
fn parse_backup(file: &[u8]) -> io::Result<(Backup, Vec<Vec<u8>>)> {
    let (backup, mut reader) = BackupReader::open(file, MAX_CATALOG_SIZE)?;
    Ok((backup, std::iter::from_fn(|| reader.read_audit_part().transpose()).collect::<Result<_, _>>()?))
}

/// Restore a backup into a cluster with an empty catalog (admin)
///
/// Until `POST /v1/recovery/confirm`, no site is read and no stored token works. An interrupted restore can be repeated.
#[utoipa::path(put, path = "/v1/backup", tag = "operation", request_body(content_type = "application/zstd"),
    responses((status = NO_CONTENT, description = "Restored")))]
pub async fn restore_backup(
    State(state): State<SharedState>,
    _: Admin,
    RawBody(body): RawBody<MAX_FRAME_SIZE>,
) -> ApiResult<StatusCode> {
    let (backup, audit_parts) = spawn_blocking(move || parse_backup(&body)).await?.map_err(ApiError::malformed)?;
    let restore = Restore { state, backup: backup.get_identity() };
    restore.begin_catalog(backup.create_outline()).await?;
    for change in backup.list_dataset_changes() {
        restore.add_dataset(change).await?;
    }
    for transaction in backup.list_record_transactions() {
        restore.add_records(transaction).await?;
    }
    restore.finish_catalog(backup.create_outline()).await?;
    // An audit log has at least one part. The command of version 0.2 sends the parts in later requests.
    if !audit_parts.is_empty() {
        for part in audit_parts {
            restore.state.results.restore_audit_backup(part.into()).await?;
        }
        restore.finish_audit_log().await?;
    }
    Ok(StatusCode::NO_CONTENT)
}

/// Run one step of `fedvar admin restore`, which loads a backup of any size (admin)
#[utoipa::path(post, path = "/v1/backup/steps", tag = "operation", request_body(content_type = "application/octet-stream"),
    responses((status = NO_CONTENT, description = "The step is committed")))]
pub async fn run_restore_step(
    State(state): State<SharedState>,
    _: Admin,
    RawBody(body): RawBody<MAX_FRAME_SIZE>,
) -> ApiResult<StatusCode> {
    let request = spawn_blocking(move || codec::decode_named::<RestoreRequest>(&body)).await?;
    let (backup, step) = request.map_err(ApiError::malformed)?;
    let restore = Restore { state, backup };
    match step {
        RestoreStep::CheckFormat(format_version) => RestoreStep::check_format(format_version)?,
        RestoreStep::Begin(outline) => restore.begin_catalog(outline).await?,
        RestoreStep::AddDatasetChunk(chunk) => {
            if let Some(change) = restore.state.ledger.stage_change_chunk(chunk).await? {
                restore.add_dataset(change).await?;
            }
        }
        RestoreStep::AddRecords(transaction) => restore.add_records(transaction).await?,
        RestoreStep::FinishCatalog(outline) => restore.finish_catalog(outline).await?,
        RestoreStep::FinishAuditLog => restore.finish_audit_log().await?,
    }
    Ok(StatusCode::NO_CONTENT)
}
