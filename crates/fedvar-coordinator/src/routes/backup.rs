//! `/v1/backup`: the catalog and the audit log as one file, and `/v1/recovery`.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use fedvar_api::admin::RecoveryConfirmation;
use fedvar_ledger::Backup;
use fedvar_protocol::catalog::{Catalog, CatalogChange, Site};
use fedvar_results::backup_file::MAX_FRAME_SIZE;
use tokio::task::spawn_blocking;
use utoipa_axum::routes;

use super::ApiRouter;
use super::audit_backup::{BackupParameters, append_audit_log, parse_backup};
use crate::auth::Admin;
use crate::error::{ApiError, ApiResult};
use crate::http::{Parameters, RawBody, parse_json};
use crate::state::SharedState;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_backup, restore_backup)).routes(routes!(confirm_recovery))
}

/// Download the sites, assemblies, datasets, token hashes and audit log (admin)
#[utoipa::path(get, path = "/v1/backup", tag = "operation", params(BackupParameters),
    responses((status = OK, description = "The backup", content_type = "application/zstd")))]
async fn get_backup(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    Parameters(parameters): Parameters<BackupParameters>,
) -> ApiResult<impl IntoResponse> {
    tracing::info!(actor = %caller.principal.user, "writing a backup");
    let backup = Backup {
        ledger_time_ms: state.ledger.estimate_time_ms(),
        audit_end_unix_ms: if parameters.catalog_only { 0 } else { state.ledger.get_unix_time_ms() },
        ..Backup::new(&caller.catalog)
    };
    let compress = move || zstd::encode_all(&backup.encode()[..], zstd::DEFAULT_COMPRESSION_LEVEL);
    let catalog = spawn_blocking(compress).await?.map_err(ApiError::internal)?;
    let body = if parameters.catalog_only { catalog.into() } else { append_audit_log(state, catalog).await? };
    Ok(([(header::CONTENT_TYPE, "application/zstd")], body))
}

/// Accepts a catalog that is empty, or that an interrupted restore of `backup` left.
fn check_restorable(catalog: &Catalog, backup: &Catalog) -> ApiResult<()> {
    let is_restorable = catalog.registrations.is_empty()
        && catalog.sites.iter().all(|(id, site)| backup.sites.get(id).is_some_and(|saved| pause_site(saved) == *site))
        && catalog.assemblies.iter().all(|(id, assembly)| backup.assemblies.get(id) == Some(assembly))
        && catalog.datasets.keys().all(|id| backup.datasets.contains_key(id));
    let refuse = || ApiError::conflict("catalog_not_empty", "a backup can only be restored into an empty catalog");
    is_restorable.then_some(()).ok_or_else(refuse)
}

fn pause_site(site: &Site) -> Arc<Site> {
    Arc::new(Site { paused: true, ..site.clone() })
}

/// Restore a backup into a cluster with an empty catalog (admin)
///
/// Until `POST /v1/recovery/confirm`, no site is read and no stored token works. An interrupted restore can be repeated.
#[utoipa::path(put, path = "/v1/backup", tag = "operation", request_body(content_type = "application/zstd"),
    responses((status = NO_CONTENT, description = "Restored")))]
async fn restore_backup(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    RawBody(body): RawBody<MAX_FRAME_SIZE>,
) -> ApiResult<StatusCode> {
    let ((saved, audit_parts), mut backup) = (spawn_blocking(move || parse_backup(&body)).await??, Catalog::default());
    // Each dataset needs its own catalog version. The sites stay paused until the last commit, so
    // that no query gets a complete answer from a part of the datasets.
    let (mut first_commit, mut commits, mut last_commit) =
        (vec![CatalogChange::SetRecoveryPending(true)], Vec::new(), Vec::new());
    for change in saved.changes.iter().cloned() {
        backup.apply_change(0, change.clone());
        match &change {
            CatalogChange::PutDataset(..) => commits.push(vec![change]),
            CatalogChange::PutSite(site) => {
                first_commit.push(CatalogChange::PutSite(pause_site(site)));
                last_commit.push(change);
            }
            _ => first_commit.push(change),
        }
    }
    state.commit_checked_changes(first_commit, |catalog| check_restorable(catalog, &backup)).await?;
    state.ledger.begin_restore(&saved).await?;
    for changes in commits.into_iter().chain([last_commit]) {
        state.commit_checked_changes(changes, |catalog| check_restorable(catalog, &backup)).await?;
    }
    for part in audit_parts {
        state.results.restore_audit_backup(part.into()).await?;
    }
    tracing::info!(actor = %caller.principal.user, dataset_count = backup.datasets.len(), "restored a backup");
    Ok(StatusCode::NO_CONTENT)
}

/// Let a restored or recreated cluster read the sites (the configured admin token)
///
/// Stop every worker of the former cluster first, or the two clusters together exceed the sites' caps.
#[utoipa::path(post, path = "/v1/recovery/confirm", tag = "operation", request_body = Option<RecoveryConfirmation>,
    responses((status = NO_CONTENT, description = "The cluster serves")))]
async fn confirm_recovery(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    RawBody(body): RawBody,
) -> ApiResult<StatusCode> {
    let RecoveryConfirmation { keep_tokens } =
        if body.trim_ascii().is_empty() { Default::default() } else { parse_json(&body)? };
    let build_changes = |catalog: &Catalog| {
        if !catalog.is_recovery_pending {
            return Err(ApiError::conflict("no_recovery_pending", "this cluster has no recovery to confirm"));
        }
        let deletions =
            catalog.tokens.keys().filter(|_| !keep_tokens).map(|digest| CatalogChange::DeleteToken(*digest));
        Ok(deletions.chain([CatalogChange::SetRecoveryPending(false)]).collect())
    };
    let commit = state.update_catalog(build_changes).await?;
    tracing::warn!(actor = %caller.principal.user, keep_tokens, "confirmed a recovery");
    state.wait_until_in_force(commit.version, None).await?;
    Ok(StatusCode::NO_CONTENT)
}
