//! `/v1/sites/{id}/audit`.

use axum::Json;
use axum::extract::State;
use fedvar_api::admin::{AuditEntry, AuditPage};
use fedvar_ledger::QueryId;
use fedvar_query::decode_request;
use fedvar_results::{AuditFilter, AuditRecord, AuditSubject};
use jiff::Timestamp;
use utoipa_axum::routes;

use super::ApiRouter;
use super::queries::PageParameters;
use crate::auth::Manager;
use crate::error::{ApiError, ApiResult};
use crate::http::{Parameters, PathId};
use crate::state::SharedState;
use crate::validation::check_range;

const DEFAULT_PAGE_SIZE: u32 = 1000;
const MAX_PAGE_SIZE: u32 = 10_000;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(get_audit_page))
}

fn describe_record(record: &AuditRecord) -> ApiResult<AuditEntry> {
    let submitted_at = Timestamp::from_millisecond(record.time_unix_ms as i64).map_err(ApiError::internal)?;
    let (AuditSubject::Query(request) | AuditSubject::Event(request)) = &record.subject;
    Ok(AuditEntry {
        query_id: record.id.to_string(),
        user: record.owner.to_string(),
        submitted_at: submitted_at.to_string(),
        query: decode_request(request)?,
    })
}

/// Get who asked what of a site's data, newest first (admin or its steward)
#[utoipa::path(get, path = "/v1/sites/{id}/audit", tag = "sites", params(("id" = String, Path), PageParameters),
    responses((status = OK, description = "Up to 10,000 queries", body = AuditPage)))]
async fn get_audit_page(
    State(state): State<SharedState>,
    Manager(caller): Manager,
    PathId(site): PathId,
    Parameters(page): Parameters<PageParameters>,
) -> ApiResult<Json<AuditPage>> {
    caller.require_site_manager(&site)?;
    let limit = check_range("limit", page.limit.unwrap_or(DEFAULT_PAGE_SIZE), 1..=MAX_PAGE_SIZE)?;
    let parse_cursor = |cursor: &str| {
        cursor.parse::<QueryId>().map_err(|_| ApiError::invalid_field("cursor", cursor, "is not from an audit page"))
    };
    let cursor = page.cursor.as_deref().map(parse_cursor).transpose()?;
    let numbers = state.ledger.list_site_numbers().into_iter().filter(|((id, _), _)| *id == site);
    let filter = AuditFilter { sites: Some(numbers.map(|(_, number)| number).collect()), ..Default::default() };
    let page = state.results.read_audit_page(&filter, cursor, limit as usize).await?;
    // The log of a deleted site stays readable.
    if page.records.is_empty() && page.next_cursor.is_none() && cursor.is_none() {
        super::sites::find_site(&caller.catalog, &site)?;
    }
    let entries = page.records.iter().map(describe_record).collect::<ApiResult<_>>()?;
    Ok(Json(AuditPage { entries, next_cursor: page.next_cursor.map(|id| id.to_string()) }))
}
