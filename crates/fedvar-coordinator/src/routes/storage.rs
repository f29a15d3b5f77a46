//! The state of the stored results, and their erasure.

use std::collections::BTreeSet;

use axum::extract::State;
use axum::http::StatusCode;
use fedvar_api::status::StorageStatus;
use fedvar_ledger::manifest::BitSet;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::auth::Admin;
use crate::error::{ApiError, ApiResult};
use crate::http::PathId;
use crate::state::{Coordinator, SharedState};

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(erase_site_results))
}

/// Returns the numbers of the removed sites that had `id`, if there are any.
pub fn number_removed_sites(state: &Coordinator, id: &str) -> Option<BitSet> {
    // The catalog is read last, so a site that was added meanwhile does not look removed.
    let mut numbers = state.ledger.list_site_numbers();
    let current_incarnation = state.ledger.get_local_catalog().sites.get(id).map(|site| site.incarnation);
    numbers.retain(|(site, incarnation), _| site == id && Some(*incarnation) != current_incarnation);
    (!numbers.is_empty()).then(|| numbers.into_values().collect())
}

/// Erase the stored results that consulted a removed site (admin)
///
/// They give 410 at once. Their bytes are gone when the status no longer lists the site in `storage.erasing_sites`.
#[utoipa::path(delete, path = "/v1/sites/{id}/results", tag = "sites", params(("id" = String, Path)),
    responses((status = NO_CONTENT, description = "Erased. The audit log stays")))]
async fn erase_site_results(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    PathId(id): PathId,
) -> ApiResult<StatusCode> {
    // A backup without its audit log has the events of removed sites, but not their numbers.
    let (mut stored_sites, numbers) = (state.watches.list_stored_sites().await?, state.ledger.list_site_numbers());
    stored_sites.retain(|site| site.0 == id && !numbers.contains_key(site));
    if !stored_sites.is_empty() {
        state.ledger.assign_site_numbers(stored_sites.into_iter().collect()).await?;
    }
    let Some(sites) = number_removed_sites(&state, &id) else {
        super::sites::find_site(&caller.catalog, &id)?;
        return Err(ApiError::conflict("site_in_use", format!("remove site {id:?} before erasing its results")));
    };
    state.results.erase_sites(sites).await?;
    tracing::info!(actor = %caller.principal.user, site = id, "erased the results of a removed site");
    Ok(StatusCode::NO_CONTENT)
}

pub fn describe_storage(state: &Coordinator) -> StorageStatus {
    let (status, mut site_numbers) = (state.results.get_status(), state.ledger.list_site_numbers());
    let unfinished_sites = state.ledger.list_unfinished_erasures();
    site_numbers.retain(|_, number| status.erasing_sites.contains(*number) || unfinished_sites.contains(*number));
    let erasing_sites = BTreeSet::from_iter(site_numbers.into_keys().map(|(id, _)| id.to_string()));
    StorageStatus {
        query_count: status.query_count,
        byte_count: status.byte_count,
        quota_byte_count: status.quota_byte_count,
        audit_byte_count: status.audit_byte_count,
        segment_count: status.segment_count,
        under_replicated_segment_count: status.under_replicated_count,
        lost_segment_count: status.lost_count,
        pending_rewrite_segment_count: status.pending_rewrite_count,
        erasing_sites: erasing_sites.into_iter().collect(),
        is_importing: status.is_importing,
    }
}
