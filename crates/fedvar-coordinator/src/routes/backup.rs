//! `/v1/backup`: the catalog and the audit log as one file, and `/v1/recovery`.

mod restore;

use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use fedvar_api::admin::RecoveryConfirmation;
use fedvar_ledger::Backup;
use fedvar_protocol::catalog::{Catalog, CatalogChange};
use fedvar_results::backup_file::encode_catalog_frame;
use tokio::task::spawn_blocking;
use utoipa_axum::routes;

use self::restore::check_whole_catalog;
use super::ApiRouter;
use super::audit_backup::{BackupParameters, append_audit_log};
use crate::auth::Admin;
use crate::error::{ApiError, ApiResult};
use crate::http::{Parameters, RawBody, parse_json};
use crate::registration::redact_sample_names;
use crate::state::SharedState;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_backup, restore::restore_backup))
        .routes(routes!(restore::run_restore_step))
        .routes(routes!(confirm_recovery))
}

/// Download the sites, assemblies, datasets, token hashes, watches and audit log (admin)
#[utoipa::path(get, path = "/v1/backup", tag = "operation", params(BackupParameters),
    responses((status = OK, description = "The backup", content_type = "application/zstd")))]
async fn get_backup(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    Parameters(parameters): Parameters<BackupParameters>,
) -> ApiResult<impl IntoResponse> {
    check_whole_catalog(&caller.catalog)?;
    tracing::info!(actor = %caller.principal.user, "writing a backup");
    let read_watches =
        state.ledger.read_records(|records| records.scan_bytes(fedvar_watches::KEY_PREFIX.into(), None).collect());
    let (mut site_numbers, erasing_sites) = (state.ledger.list_site_numbers(), state.ledger.list_unfinished_erasures());
    site_numbers.retain(|(id, incarnation), number| {
        erasing_sites.contains(*number)
            && caller.catalog.sites.get(id).is_none_or(|site| site.incarnation != *incarnation)
    });
    let mut backup = Backup {
        erased_sites: site_numbers.into_keys().collect(),
        records: read_watches.await?,
        ledger_time_ms: state.ledger.estimate_time_ms(),
        audit_end_unix_ms: if parameters.catalog_only { 0 } else { state.ledger.get_unix_time_ms() },
        ..Backup::new(&caller.catalog)
    };
    let encode_backup = move || {
        backup.changes.iter_mut().for_each(redact_sample_names);
        encode_catalog_frame(&backup)
    };
    let catalog = spawn_blocking(encode_backup).await?.map_err(ApiError::internal)?;
    let body = if parameters.catalog_only { catalog.into() } else { append_audit_log(state, catalog).await? };
    Ok(([(header::CONTENT_TYPE, "application/zstd")], body))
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
        check_whole_catalog(catalog)?;
        let deletions =
            catalog.tokens.keys().filter(|_| !keep_tokens).map(|digest| CatalogChange::DeleteToken(*digest));
        Ok(deletions.chain([CatalogChange::SetRecoveryPending(false)]).collect())
    };
    let commit = state.update_catalog(build_changes).await?;
    tracing::warn!(actor = %caller.principal.user, keep_tokens, "confirmed a recovery");
    state.wait_until_in_force(commit.version, None).await?;
    Ok(StatusCode::NO_CONTENT)
}
