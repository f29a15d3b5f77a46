//! `/v1/audit` and `/v1/sites/{id}/audit`, as pages and as one file.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use fedvar_api::admin::{AuditEntry, AuditGap, AuditPage};
use fedvar_ledger::manifest::BitSet;
use fedvar_protocol::Name;
use fedvar_query::{decode_annotation_record, decode_request, split_later_plan_record};
use fedvar_results::{AuditFilter, AuditPosition, AuditRecord, AuditSubject};
use futures::{StreamExt, stream};
use jiff::Timestamp;
use serde::Deserialize;
use serde_json::json;
use tokio::task::spawn_blocking;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::auth::{Admin, Caller, Manager};
use crate::error::{ApiError, ApiResult};
use crate::http::{Parameters, PathId};
use crate::state::SharedState;
use crate::validation::check_range;

const DEFAULT_PAGE_SIZE: u32 = 1000;
const MAX_PAGE_SIZE: u32 = 10_000;
/// The store also limits a page's bytes.
pub const EXPORT_PAGE_SIZE: usize = 50_000;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(get_site_page))
        .routes(routes!(export_site_log))
        .routes(routes!(get_page))
        .routes(routes!(export_log))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct AuditParameters {
    /// Only this user's records.
    user: Option<String>,
    /// Only records from this time on: RFC 3339, or a date in UTC.
    since: Option<String>,
    /// Only records before this time.
    until: Option<String>,
    /// Only admin actions and refused tokens.
    #[serde(default)]
    events_only: bool,
    /// The `next_cursor` of the previous page.
    cursor: Option<String>,
    /// The most records. The default is 1,000 for a page, and all for an export.
    limit: Option<u32>,
}

fn parse_time(field: &str, text: &str) -> ApiResult<u64> {
    // An unescaped `+` of an offset arrives as a space.
    let time = text.parse::<Timestamp>().or_else(|_| text.replace(' ', "+").parse()).ok();
    let time = time.or_else(|| format!("{text}T00:00:00Z").parse().ok());
    let refuse = || {
        ApiError::invalid_field(field, text, "is neither a date like 2026-03-01 nor a time like 2026-03-01T14:00:00Z")
    };
    Ok(time.ok_or_else(refuse)?.as_millisecond().max(0) as u64)
}

pub fn format_time(unix_ms: u64) -> String {
    Timestamp::from_millisecond(unix_ms as i64).unwrap_or(Timestamp::MAX).to_string()
}

/// One caller's view of the log.
#[derive(Clone)]
struct AuditReader {
    state: SharedState,
    filter: AuditFilter,
    cursor: Option<AuditPosition>,
    shows_lists: bool,
}

impl AuditReader {
    fn new(
        state: SharedState,
        caller: &Caller,
        sites: Option<BitSet>,
        parameters: &AuditParameters,
    ) -> ApiResult<Self> {
        let filter = AuditFilter {
            sites,
            excludes_queries: parameters.events_only,
            owner: parameters.user.as_ref().map(Name::from),
            since_unix_ms: parameters.since.as_ref().map(|text| parse_time("since", text)).transpose()?,
            until_unix_ms: parameters.until.as_ref().map(|text| parse_time("until", text)).transpose()?,
        };
        let parse_cursor = |cursor: &str| {
            cursor.parse().map_err(|_| ApiError::invalid_field("cursor", cursor, "is not from an audit page"))
        };
        let cursor = parameters.cursor.as_deref().map(parse_cursor).transpose()?;
        Ok(Self { state, filter, cursor, shows_lists: caller.is_admin() })
    }

    /// The log of a deleted site stays readable for admins, until another site takes its ID.
    fn for_site(state: SharedState, caller: &Caller, id: &str, parameters: &AuditParameters) -> ApiResult<Self> {
        caller.require_site_manager(id)?;
        let sites = match caller.catalog.sites.get(id) {
            Some(site) => Some(state.ledger.number_sites([&**site])),
            None => super::storage::number_removed_sites(&state, id).filter(|_| caller.is_admin()),
        };
        Self::new(state, caller, Some(sites.ok_or_else(|| ApiError::not_found("site", id))?), parameters)
    }

    /// Returns `None` for a later plan of a query whose own record is in the selected period.
    fn describe_query(
        &self,
        record: &AuditRecord,
        request: &[u8],
        site_ids: &BTreeMap<u32, Name>,
    ) -> ApiResult<Option<AuditEntry>> {
        let (later_plan, request) = split_later_plan_record(request)?;
        if later_plan.is_some_and(|plan| self.filter.since_unix_ms <= Some(plan.submitted_at_unix_ms)) {
            return Ok(None);
        }
        let (query_id, time_unix_ms) =
            later_plan.map_or((record.id, record.time_unix_ms), |plan| (plan.query_id, plan.submitted_at_unix_ms));
        let mut query = decode_request(request)?;
        let [variant_count, region_count] = [&query.variants, &query.regions].map(|list| list.as_ref().map(Vec::len));
        let annotation = decode_annotation_record(request)?;
        if !self.shows_lists {
            (query.variants, query.regions) = (None, None);
        }
        let list_sites =
            || record.sites.iter().filter_map(|number| site_ids.get(&number)).map(Name::to_string).collect();
        Ok(Some(AuditEntry {
            query_id: query_id.to_string(),
            user: record.owner.to_string(),
            submitted_at: format_time(time_unix_ms),
            query,
            variant_count: variant_count.or(annotation.map(|record| record.variant_count)),
            variant_digest: annotation.filter(|_| self.shows_lists).map(|record| hex::encode(record.digest)),
            region_count,
            sites: self.filter.sites.is_none().then(list_sites),
        }))
    }

    fn describe_page(&self, stored: fedvar_results::AuditPage) -> ApiResult<AuditPage> {
        let site_ids =
            self.state.ledger.list_site_numbers().into_iter().map(|((id, _), number)| (number, id)).collect();
        // One period can be stored for several sets of sites.
        let mut periods = BTreeSet::new();
        let times = stored.gaps.iter().filter_map(|gap| gap.times_unix_ms).filter(|&period| periods.insert(period));
        let gaps = times.map(|(start, end)| AuditGap { start: format_time(start), end: format_time(end) });
        let mut page = AuditPage {
            gaps: gaps.collect(),
            next_cursor: stored.next_cursor.map(|position| position.to_string()),
            ..Default::default()
        };
        for record in &stored.records {
            match &record.subject {
                AuditSubject::Query(request) => page.entries.extend(self.describe_query(record, request, &site_ids)?),
                AuditSubject::Event(event) => {
                    page.events.push(serde_json::from_slice(event).map_err(ApiError::internal)?)
                }
            }
        }
        Ok(page)
    }

    /// Advances the cursor.
    async fn read_page(&mut self, limit: usize) -> ApiResult<AuditPage> {
        if let Some(until_unix_ms) = self.filter.until_unix_ms.filter(|_| !self.filter.excludes_queries) {
            self.state.engine.wait_for_audit_records(until_unix_ms).await;
        }
        let page = self.state.results.read_audit_page(&self.filter, self.cursor, limit).await?;
        self.cursor = page.next_cursor;
        let reader = self.clone();
        spawn_blocking(move || reader.describe_page(page)).await?
    }

    async fn respond_with_page(mut self, limit: Option<u32>) -> ApiResult<Json<AuditPage>> {
        let limit = check_range("limit", limit.unwrap_or(DEFAULT_PAGE_SIZE), 1..=MAX_PAGE_SIZE)?;
        self.read_page(limit as usize).await.map(Json)
    }

    /// Returns the lines of one page, and the arguments of the next call.
    async fn read_lines(mut self, limit: usize) -> ApiResult<(Vec<u8>, Option<(Self, usize)>)> {
        let page = self.read_page(limit.min(EXPORT_PAGE_SIZE)).await?;
        let remaining_count = limit - page.entries.len() - page.events.len();
        let lines = spawn_blocking(move || encode_lines(&page)).await?.map_err(ApiError::internal)?;
        Ok((lines, (remaining_count > 0 && self.cursor.is_some()).then_some((self, remaining_count))))
    }

    /// An error after the first page aborts the response, so that a truncated file is never taken for a whole one.
    async fn respond_with_export(self, limit: Option<u32>, user: &Name) -> ApiResult<Response> {
        let limit = limit.map(|limit| check_range("limit", limit, 1..=u32::MAX)).transpose()?;
        let reservation = self.state.audit_export_budget.reserve(user.clone(), 1)?;
        let (first_lines, next_call) = self.read_lines(limit.map_or(usize::MAX, |limit| limit as usize)).await?;
        let later_lines = stream::try_unfold(next_call, move |next_call| {
            let _held_until_the_end = &reservation;
            async move {
                let Some((reader, limit)) = next_call else { return Ok(None) };
                reader.read_lines(limit).await.map(Some)
            }
        });
        let body = Body::from_stream(stream::iter([Ok(first_lines)]).chain(later_lines));
        Ok(([(header::CONTENT_TYPE, "application/x-ndjson")], body).into_response())
    }
}

fn encode_lines(page: &AuditPage) -> serde_json::Result<Vec<u8>> {
    let gaps = page.gaps.iter().map(|gap| serde_json::to_vec(&json!({ "gap": gap })));
    let mut lines = Vec::new();
    for line in
        page.entries.iter().map(serde_json::to_vec).chain(page.events.iter().map(serde_json::to_vec)).chain(gaps)
    {
        lines.extend(line?);
        lines.push(b'\n');
    }
    Ok(lines)
}

/// Get who asked what of a site's data, newest first (admin or its steward)
#[utoipa::path(get, path = "/v1/sites/{id}/audit", tag = "sites", operation_id = "get_audit_page",
    params(("id" = String, Path), AuditParameters),
    responses((status = OK, description = "Up to 10,000 queries", body = AuditPage)))]
async fn get_site_page(
    State(state): State<SharedState>,
    Manager(caller): Manager,
    PathId(site): PathId,
    Parameters(parameters): Parameters<AuditParameters>,
) -> ApiResult<Json<AuditPage>> {
    AuditReader::for_site(state, &caller, &site, &parameters)?.respond_with_page(parameters.limit).await
}

/// Download a site's audit log (admin or its steward)
#[utoipa::path(get, path = "/v1/sites/{id}/audit/export", tag = "sites", operation_id = "export_site_audit_log",
    params(("id" = String, Path), AuditParameters),
    responses((status = OK, description = "One entry or gap on each line", content_type = "application/x-ndjson")))]
async fn export_site_log(
    State(state): State<SharedState>,
    Manager(caller): Manager,
    PathId(site): PathId,
    Parameters(parameters): Parameters<AuditParameters>,
) -> ApiResult<Response> {
    AuditReader::for_site(state, &caller, &site, &parameters)?
        .respond_with_export(parameters.limit, &caller.principal.user)
        .await
}

/// Get all queries, admin actions and refused tokens, newest first (admin)
#[utoipa::path(get, path = "/v1/audit", tag = "operation", operation_id = "get_whole_audit_page", params(AuditParameters),
    responses((status = OK, description = "Up to 10,000 records", body = AuditPage)))]
async fn get_page(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    Parameters(parameters): Parameters<AuditParameters>,
) -> ApiResult<Json<AuditPage>> {
    AuditReader::new(state, &caller, None, &parameters)?.respond_with_page(parameters.limit).await
}

/// Download the whole audit log (admin)
#[utoipa::path(get, path = "/v1/audit/export", tag = "operation", operation_id = "export_audit_log", params(AuditParameters),
    responses((status = OK, description = "One entry, event or gap on each line", content_type = "application/x-ndjson")))]
async fn export_log(
    State(state): State<SharedState>,
    Admin(caller): Admin,
    Parameters(parameters): Parameters<AuditParameters>,
) -> ApiResult<Response> {
    AuditReader::new(state, &caller, None, &parameters)?
        .respond_with_export(parameters.limit, &caller.principal.user)
        .await
}
