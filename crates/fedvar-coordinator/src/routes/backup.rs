//! `/v1/backup`: the catalog and the audit log as one file.

use std::io::Read;
use std::sync::Arc;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use fedvar_ledger::{decode_backup, encode_backup};
use fedvar_protocol::catalog::{Catalog, CatalogChange, Site};
use fedvar_results::backup_file::MAX_FRAME_SIZE;
use tokio::task::spawn_blocking;
use utoipa_axum::routes;

use super::ApiRouter;
use super::audit_backup::{BackupParameters, append_audit_log, list_audit_parts};
use crate::auth::Admin;
use crate::error::{ApiError, ApiResult};
use crate::http::Parameters;
use crate::http::RawBody;
use crate::state::SharedState;

const MAX_SIZE: u64 = 1 << 30;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_backup, restore_backup))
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
    let compress = move || zstd::encode_all(&encode_backup(&caller.catalog)[..], zstd::DEFAULT_COMPRESSION_LEVEL);
    let catalog = spawn_blocking(compress).await?.map_err(ApiError::internal)?;
    let body = if parameters.catalog_only { catalog.into() } else { append_audit_log(state, catalog).await? };
    Ok(([(header::CONTENT_TYPE, "application/zstd")], body))
}

fn parse_backup(compressed: &[u8]) -> ApiResult<Catalog> {
    let mut content = Vec::new();
    zstd::Decoder::new(compressed)
        .and_then(|decoder| decoder.take(MAX_SIZE).read_to_end(&mut content))
        .map_err(|error| ApiError::malformed(format!("invalid catalog backup: {error}")))?;
    let mut catalog = Catalog::default();
    decode_backup(&content)?.into_iter().for_each(|change| catalog.apply_change(0, change));
    Ok(catalog)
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
/// An interrupted restore can be repeated.
#[utoipa::path(put, path = "/v1/backup", tag = "operation", request_body(content_type = "application/zstd"),
    responses((status = NO_CONTENT, description = "Restored")))]
async fn restore_backup(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    RawBody(body): RawBody<MAX_FRAME_SIZE>,
) -> ApiResult<StatusCode> {
    let audit_parts = list_audit_parts(&body)?;
    let backup = spawn_blocking(move || parse_backup(&body)).await??;
    // Each dataset needs its own catalog version. The sites stay paused until the last commit, so
    // that no query gets a complete answer from a part of the datasets.
    let paused_sites = backup.sites.values().map(|site| CatalogChange::PutSite(pause_site(site)));
    let mut commits =
        vec![paused_sites.chain(backup.assemblies.values().cloned().map(CatalogChange::PutAssembly)).collect()];
    for (dataset, files) in backup.datasets.values().zip(backup.dataset_files.values()) {
        commits.push(vec![CatalogChange::PutDataset(dataset.clone(), files.clone())]);
    }
    let tokens = backup.tokens.iter().map(|(digest, token)| CatalogChange::PutToken(*digest, token.clone()));
    commits.push(tokens.chain(backup.sites.values().cloned().map(CatalogChange::PutSite)).collect());
    for changes in commits {
        state.commit_checked_changes(changes, |catalog| check_restorable(catalog, &backup)).await?;
    }
    for part in audit_parts {
        state.results.restore_audit_backup(part.into()).await?;
    }
    tracing::info!(actor = %caller.principal.user, dataset_count = backup.datasets.len(), "restored a backup");
    Ok(StatusCode::NO_CONTENT)
}
