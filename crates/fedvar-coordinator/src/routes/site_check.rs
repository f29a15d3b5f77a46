//! `/v1/sites/{id}/check`, and the same check before a site moves.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use fedvar_api::admin::{ReaderCheck, SiteCheckDocument, SiteCheckRequest};
use fedvar_protocol::catalog::{Catalog, Site};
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

const MAX_OBJECT_COUNT: usize = 4;
const CHECK_TIMEOUT: Duration = Duration::from_secs(15);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(check_site))
}

/// Selects one registered object from each of the site's first datasets.
fn build_check(catalog: &Catalog, site: Arc<Site>) -> CheckSite {
    let mut objects = Vec::new();
    for dataset in catalog.datasets.values().filter(|dataset| dataset.site == site.id).take(MAX_OBJECT_COUNT) {
        let files = &catalog.dataset_files[&dataset.id];
        let object =
            files.summary.as_ref().map(|summary| &summary.object).or(files.files.last().map(|file| &file.data));
        objects.extend(object.map(|object| (object.path.clone(), Some(object.version.clone()))));
    }
    CheckSite { site, objects }
}

fn list_reader_addresses(state: &Coordinator, site: &str) -> ApiResult<Vec<String>> {
    let readers = state.ledger.get_local_grants().list_readers(site);
    if readers.is_empty() {
        return Err(ApiError::unavailable("no_readers", format!("no worker holds a permit for site {site:?}")));
    }
    Ok(readers.into_iter().map(|reader| reader.rpc_address).collect())
}

async fn run_check(state: &Coordinator, worker: String, check: &CheckSite) -> ReaderCheck {
    let channel = state.transport.get_channel(&worker, Lane::Interactive);
    let (median_latency_ms, problem) = match timeout(CHECK_TIMEOUT, channel.call(check)).await {
        Ok(Ok(SiteCheckReport { median_latency_ms, problem })) => (median_latency_ms, problem),
        Ok(Err(error)) => (None, Some(format!("the worker did not answer: {error}"))),
        Err(_) => (None, Some(format!("the reads did not end within {CHECK_TIMEOUT:?}; check the server's load"))),
    };
    ReaderCheck { worker, median_latency_ms, problem }
}

/// Fails unless a reader finds the registered files with the new settings `site`.
pub async fn check_site_move(state: &Coordinator, catalog: &Catalog, site: Site) -> ApiResult<()> {
    let (check, mut last_problem) = (build_check(catalog, Arc::new(site)), String::new());
    if check.objects.is_empty() {
        return Ok(());
    }
    for worker in list_reader_addresses(state, &check.site.id)?.into_iter().take(2) {
        let Some(problem) = run_check(state, worker, &check).await.problem else { return Ok(()) };
        last_problem = problem;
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
    let mut readers = Vec::new();
    for worker in list_reader_addresses(&state, &id)? {
        readers.push(run_check(&state, worker, &check));
    }
    Ok(Json(SiteCheckDocument { readers: futures::future::join_all(readers).await }))
}
