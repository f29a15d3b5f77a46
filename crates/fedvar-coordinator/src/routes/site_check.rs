//! `/v1/sites/{id}/check`, and the same check before a site moves.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use fedvar_api::admin::{ReaderCheck, SiteCheckDocument, SiteCheckRequest};
use fedvar_protocol::catalog::{Catalog, Site};
use fedvar_protocol::grants::Reader;
use fedvar_protocol::network::have_same_server;
use fedvar_protocol::site_access::check::{CheckSite, SiteCheckReport};
use fedvar_rpc::Lane;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::ApiRouter;
use super::sites::find_site;
use crate::auth::Manager;
use crate::error::{ApiError, ApiResult};
use crate::http::{JsonBody, PathId};
use crate::state::{Coordinator, SharedState};

const MAX_DATASET_COUNT: usize = 4;
const CHECK_TIMEOUT: Duration = Duration::from_secs(15);
const MAX_CHECK_TIMEOUT: Duration = Duration::from_secs(60);
const READER_TIMEOUT: Duration = Duration::from_secs(10);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(check_site))
}

/// Selects one object of each kind that queries read from each of the site's first datasets.
fn build_check(catalog: &Catalog, site: Arc<Site>) -> CheckSite {
    let mut objects = Vec::new();
    for dataset in catalog.datasets.values().filter(|dataset| dataset.site == site.id).take(MAX_DATASET_COUNT) {
        let files = &catalog.dataset_files[&dataset.id];
        let file = files.files.last();
        let summary = files.summary.as_ref().or(file.and_then(|file| file.summary.as_ref()));
        let sheet = files.sheet.as_ref().filter(|_| dataset.has_sheet_columns());
        let selected = (file.into_iter().flat_map(|file| [&file.data, &file.index]))
            .chain(summary.map(|summary| &summary.object))
            .chain(sheet.map(|sheet| &sheet.object));
        objects.extend(selected.map(|object| (object.path.clone(), Some(object.version.clone()))));
    }
    CheckSite { site, objects, is_reserved: false }
}

/// A site has no reader for a moment after it is added, moved or resumed.
async fn wait_for_readers(state: &Coordinator, site: &str, needs_permit: bool) -> ApiResult<Vec<Reader>> {
    let (mut tables, mut readers) = (state.ledger.watch_grants(), Vec::new());
    let wait = tables.wait_for(|table| {
        readers = table.list_readers(site);
        if readers.is_empty() && !needs_permit {
            readers = table.list_waiting_readers(site);
        }
        !readers.is_empty()
    });
    drop(timeout(READER_TIMEOUT, wait).await);
    if readers.is_empty() {
        return Err(ApiError::unavailable("no_readers", format!("no worker holds a permit for site {site:?}")));
    }
    Ok(readers)
}

/// Allows [`CHECK_TIMEOUT`] for each object, because a worker reads them sequentially.
fn compute_check_timeout(check: &CheckSite) -> Duration {
    MAX_CHECK_TIMEOUT.min(CHECK_TIMEOUT * check.objects.len() as u32)
}

async fn run_check(state: &Coordinator, reader: &Reader, check: &CheckSite) -> SiteCheckReport {
    let channel = state.transport.get_node_channel(&reader.rpc_address, reader.worker, Lane::Interactive);
    let check_timeout = compute_check_timeout(check);
    let problem = match timeout(check_timeout, channel.call(check)).await {
        Ok(Ok(report)) => return report,
        Ok(Err(error)) => format!("the worker did not answer: {error}"),
        Err(_) => format!("the reads did not end within {check_timeout:?}; check the server's load"),
    };
    SiteCheckReport { median_latency_ms: None, problem: Some(problem), has_open_request: true }
}

fn has_site_moved(state: &Coordinator, site: &Site) -> bool {
    state.ledger.get_local_catalog().sites.get(&site.id).is_some_and(|current| current.url == site.url)
}

/// Fails unless a reader finds the registered files with the new settings `site`.
pub async fn check_site_move(state: &Coordinator, catalog: &Catalog, site: Site) -> ApiResult<()> {
    let site = Arc::new(site);
    // Another server needs only a reservation, but a worker without permits has no share of a daily limit.
    let current_site = find_site(catalog, &site.id)?;
    let needs_permit = have_same_server(&current_site.url, &site.url) || current_site.max_bytes_per_day.is_some();
    let result = run_move_check(state, build_check(catalog, site.clone()), needs_permit).await;
    // A concurrent request can have moved the site, which takes the readers, permits and capacity of this check.
    if has_site_moved(state, &site) { Ok(()) } else { result }
}

async fn run_move_check(state: &Coordinator, mut check: CheckSite, needs_permit: bool) -> ApiResult<()> {
    let mut last_problem = String::new();
    if check.objects.is_empty() {
        return Ok(());
    }
    // The second timeout is a margin for the delays of the call and of its cancellation.
    let duration =
        compute_check_timeout(&check) + CHECK_TIMEOUT + Duration::from_millis(check.site.max_read_duration_ms);
    for reader in wait_for_readers(state, &check.site.id, needs_permit).await?.iter().take(2) {
        let (reservation_id, is_same_server) = state.reserve_url(&check.site, duration).await?;
        check.is_reserved = !is_same_server;
        let report = run_check(state, reader, &check).await;
        if !report.has_open_request {
            state.release_url(reservation_id).await?;
        }
        let Some(problem) = report.problem.filter(|_| !has_site_moved(state, &check.site)) else { return Ok(()) };
        last_problem = problem;
        if report.has_open_request && check.site.max_concurrent_reads == 1 {
            break;
        }
    }
    let message = format!(
        "the site was not moved, because its datasets cannot be read at url {:?}: {last_problem}. To move it anyway, \
         set skip_check (--skip-check); answers are then partial until its datasets are registered again",
        check.site.url
    );
    Err(ApiError::conflict("site_check_failed", message))
}

/// Try a site's connection, credentials, ranges, versions and latency from each reader (admin or its steward)
#[utoipa::path(post, path = "/v1/sites/{id}/check", tag = "sites", params(("id" = String, Path)),
    request_body = SiteCheckRequest,
    responses((status = OK, description = "What each reader found", body = SiteCheckDocument)))]
async fn check_site(
    State(state): State<SharedState>,
    Manager(caller): Manager,
    PathId(id): PathId,
    JsonBody(request): JsonBody<SiteCheckRequest>,
) -> ApiResult<Json<SiteCheckDocument>> {
    caller.require_site_manager(&id)?;
    let mut check = build_check(&caller.catalog, find_site(&caller.catalog, &id)?.clone());
    if check.site.paused {
        return Err(ApiError::conflict("site_paused", format!("site {id:?} is paused, and gets no reads")));
    }
    if let Some(path) = request.path {
        check.objects = vec![(path, None)];
    }
    if check.objects.is_empty() {
        return Err(ApiError::malformed(format!(
            "site {id:?} has no dataset, so path (--path) must name one of its files"
        )));
    }
    let readers = wait_for_readers(&state, &id, true).await?.into_iter().map(|reader| async {
        let SiteCheckReport { median_latency_ms, problem, .. } = run_check(&state, &reader, &check).await;
        ReaderCheck { worker: reader.rpc_address, median_latency_ms, problem }
    });
    Ok(Json(SiteCheckDocument { readers: futures::future::join_all(readers).await }))
}
