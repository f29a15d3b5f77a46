//! `/v1/sites`.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::Response;
use fedvar_api::admin::{Resident, SiteDocument, SiteList, SiteRequest, SiteUpdate};
use fedvar_protocol::catalog::{Catalog, CatalogChange, Residency, Role, Site};
use fedvar_protocol::grants::PoolKey;
use fedvar_protocol::network::are_urls_overlapping;
use utoipa_axum::routes;

use super::secret_origins::bind_secrets;
use super::shared_servers::list_sites_at_same_address;
use super::site_access::{describe_client_certificate, describe_credentials, describe_proxy};
use super::site_check::check_site_move;
use super::site_settings::{apply_update, parse_site};
use super::{ApiRouter, acknowledge_put};
use crate::audit_events::report_committed_resource;
use crate::auth::{Admin, Caller, Manager};
use crate::catalog::check_not_superseded;
use crate::error::{ApiError, ApiResult};
use crate::http::{JsonBody, PathId};
use crate::state::{Coordinator, SharedState};
use crate::validation::parse_id;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(list_sites)).routes(routes!(put_site, update_site, get_site, delete_site))
}

/// Looks up the site that a request's path names.
pub fn find_site<'a>(catalog: &'a Catalog, id: &str) -> ApiResult<&'a Arc<Site>> {
    catalog.sites.get(id).ok_or_else(|| ApiError::not_found("site", id))
}

fn describe_site(site: &Site, catalog: &Catalog, caller: &Caller) -> SiteDocument {
    let private_fields = Some(site).filter(|_| caller.manages_site(&site.id));
    let datasets = catalog.datasets.values().filter(|dataset| dataset.site == site.id);
    SiteDocument {
        id: site.id.to_string(),
        name: site.name.clone(),
        description: site.description.clone(),
        contact: site.contact.clone(),
        url: private_fields.map(|site| site.url.clone()),
        max_concurrent_reads: site.max_concurrent_reads,
        max_read_duration_s: site.max_read_duration_ms as f64 / 1000.0,
        cache_ttl_s: site.cache_ttl_ms as f64 / 1000.0,
        stale_if_error_s: site.stale_if_error_ms as f64 / 1000.0,
        resident: match site.resident {
            Residency::Keys => Resident::Keys,
            Residency::Counts => Resident::Counts,
        },
        max_bytes_per_second: site.max_bytes_per_second,
        max_bytes_per_day: site.max_bytes_per_day,
        paused: site.paused,
        credentials: private_fields.and_then(|site| site.credentials.as_ref()).map(describe_credentials),
        ca_file: private_fields.and_then(|site| site.ca_file.clone()),
        client_certificate: private_fields.and_then(|site| describe_client_certificate(&site.access)),
        proxy: private_fields.and_then(|site| describe_proxy(&site.access)),
        requester_pays: private_fields.is_some_and(|site| site.access.requester_pays),
        sites_at_same_address: Vec::new(),
        datasets: datasets.map(|dataset| dataset.id.to_string()).collect(),
    }
}

/// Commits the site that `build_site` derives from the current catalog, and waits until the workers obey it.
async fn commit_site(
    state: &Coordinator,
    caller: &Caller,
    is_forced: bool,
    build_site: impl Fn(&Catalog) -> ApiResult<Site>,
) -> ApiResult<Response> {
    let mut site = Arc::<Site>::default();
    let build_changes = |catalog: &Catalog| {
        site = Arc::new(build_site(catalog)?);
        let mut changes = bind_secrets(catalog, &site, is_forced)?;
        changes.push(CatalogChange::PutSite(site.clone()));
        Ok(changes)
    };
    let commit = state.update_catalog(build_changes).await?;
    tracing::info!(actor = %caller.principal.user, ?site, "changed a site");
    let was_present = commit.previous.sites.contains_key(&site.id);
    let mut document = describe_site(&site, &commit.previous, caller);
    report_committed_resource(&document);
    if commit.previous.sites.get(&site.id).is_none_or(|previous| previous.url != site.url) {
        document.sites_at_same_address = list_sites_at_same_address(&commit.previous, &site).await;
    }
    // A new site inherits the reads in flight of a deleted one with the same ID or URL.
    let held_count = state.ledger.get_local_grants().count_held_permits(&PoolKey::for_site(&site));
    // A repeated request waits too, because the client of the first one may have timed out.
    if was_present || held_count > site.max_concurrent_reads {
        state.wait_until_in_force(commit.version, Some(&site.id)).await?;
    }
    Ok(acknowledge_put(was_present, document))
}

/// Register or replace a site (admin; its steward, with the same URL, credentials and authority)
///
/// A lower cap, a shorter cache time and a pause are acknowledged once they are in force.
#[utoipa::path(put, path = "/v1/sites/{id}", tag = "sites", params(("id" = String, Path)), request_body = SiteRequest,
    responses((status = OK, description = "Replaced", body = SiteDocument),
        (status = CREATED, description = "Created", body = SiteDocument)))]
async fn put_site(
    State(state): State<SharedState>,
    Manager(caller): Manager,
    PathId(id): PathId,
    JsonBody(request): JsonBody<SiteRequest>,
) -> ApiResult<Response> {
    caller.require_site_manager(&id)?;
    let id = parse_id("site id", &id)?;
    let build_site = |catalog: &Catalog| {
        let previous = catalog.sites.get(&id);
        let site = parse_site(id.clone(), previous.map(Arc::as_ref), &request)?;
        let is_changed = previous != caller.catalog.sites.get(&id) && previous.is_none_or(|old| **old != site);
        check_not_superseded(catalog, &caller, CatalogChange::DeleteSite(id.clone()), is_changed)?;
        let keeps_location = previous.is_some_and(|old| {
            (&old.url, &old.credentials, &old.ca_file, &old.access)
                == (&site.url, &site.credentials, &site.ca_file, &site.access)
        });
        if !keeps_location && !caller.is_admin() {
            return Err(ApiError::forbidden("only an admin can set a site's url, credentials, certificates or proxy"));
        }
        let mut other_sites = catalog.sites.values().filter(|other| other.id != site.id);
        if let Some(other) = other_sites.find(|other| are_urls_overlapping(&other.url, &site.url)) {
            let message = format!("url {:?} overlaps the URL of site {:?}, which has its own cap", site.url, other.id);
            return Err(ApiError::conflict("url_in_use", message));
        }
        Ok(site)
    };
    let site = build_site(&caller.catalog)?;
    let is_move = caller.catalog.sites.get(&id).is_some_and(|old| old.url != site.url && !old.paused);
    if is_move && !site.paused && !request.skip_check {
        // The check sends the credentials to the new URL.
        bind_secrets(&caller.catalog, &site, request.force)?;
        check_site_move(&state, &caller.catalog, site).await?;
    }
    commit_site(&state, &caller, request.force, build_site).await
}

/// Change a site's limits, or pause it (admin or its steward)
///
/// The change is acknowledged once it is in force. A pause stops all reads and purges the caches.
#[utoipa::path(patch, path = "/v1/sites/{id}", tag = "sites", params(("id" = String, Path)), request_body = SiteUpdate,
    responses((status = OK, description = "In force", body = SiteDocument)))]
async fn update_site(
    State(state): State<SharedState>,
    Manager(caller): Manager,
    PathId(id): PathId,
    JsonBody(update): JsonBody<SiteUpdate>,
) -> ApiResult<Response> {
    caller.require_site_manager(&id)?;
    commit_site(&state, &caller, false, |catalog| apply_update(Site::clone(find_site(catalog, &id)?), &update)).await
}

/// List the sites
#[utoipa::path(get, path = "/v1/sites", tag = "sites",
    responses((status = OK, description = "The sites", body = SiteList)))]
async fn list_sites(caller: Caller) -> Json<SiteList> {
    let catalog = &caller.catalog;
    Json(SiteList { sites: catalog.sites.values().map(|site| describe_site(site, catalog, &caller)).collect() })
}

/// Get a site
#[utoipa::path(get, path = "/v1/sites/{id}", tag = "sites", params(("id" = String, Path)),
    responses((status = OK, description = "The site", body = SiteDocument)))]
async fn get_site(caller: Caller, PathId(id): PathId) -> ApiResult<Json<SiteDocument>> {
    Ok(Json(describe_site(find_site(&caller.catalog, &id)?, &caller.catalog, &caller)))
}

/// Delete a site without active datasets, and revoke the tokens of its stewards (admin)
#[utoipa::path(delete, path = "/v1/sites/{id}", tag = "sites", params(("id" = String, Path)),
    responses((status = NO_CONTENT, description = "Deleted")))]
async fn delete_site(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    PathId(id): PathId,
) -> ApiResult<StatusCode> {
    let build_changes = |catalog: &Catalog| {
        let site = find_site(catalog, &id)?;
        if let Some(dataset) = catalog.datasets.values().find(|dataset| dataset.site == id) {
            let message = format!("cannot delete site {id:?} while it has dataset {:?}", dataset.id);
            return Err(ApiError::conflict("site_in_use", message));
        }
        let steward_role = Role::Steward { site: site.id.clone() };
        let tokens = catalog.tokens.iter().filter(|(_, token)| token.principal.role == steward_role);
        let registrations = catalog.registrations.iter().filter(|(_, registration)| registration.site == id);
        let mut changes = bind_secrets(catalog, site, true)?;
        changes.push(CatalogChange::DeleteSite(site.id.clone()));
        changes.push(CatalogChange::PutFormerWithdrawals(site.id.clone(), Default::default()));
        changes.extend(tokens.map(|(digest, _)| CatalogChange::DeleteToken(*digest)));
        changes.extend(registrations.map(|(dataset, _)| CatalogChange::DeleteRegistration(dataset.clone())));
        Ok(changes)
    };
    let commit = state.commit_deletion(build_changes).await?;
    tracing::info!(actor = %caller.principal.user, site = id, "deleted a site");
    state.wait_until_in_force(commit.version, None).await?;
    Ok(StatusCode::NO_CONTENT)
}
