//! `/v1/queries`.

use std::time::Duration;

use axum::Json;
use axum::extract::{FromRequestParts, State};
use axum::http::StatusCode;
use axum::http::header::{ACCEPT, CONTENT_LOCATION, CONTENT_TYPE};
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use fedvar_api::export::{ARROW_MEDIA_TYPE, ExportFormat};
use fedvar_api::json::{encode_document, encode_page};
use fedvar_api::listing::{QueryList, QuerySummary};
use fedvar_api::query::{QueryDocument, QueryRequest, QueryState, RecordPage};
use fedvar_query::QuerySubmission;
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::ApiRouter;
use super::tables::export_document;
use crate::auth::{Caller, ProvisionalCaller};
use crate::error::{ApiError, ApiResult};
use crate::http::{JsonBody, Parameters, PathId};
use crate::state::SharedState;
use crate::validation::{check_range, parse_seconds};

/// Holds the longest list, with 130 bytes for each entry.
const MAX_BODY_SIZE: usize = 32 << 20;
const MAX_WAIT_S: f64 = 3600.0;
const MAX_IDEMPOTENCY_KEY_LENGTH: usize = 255;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new()
        .routes(routes!(submit_query, list_queries))
        .routes(routes!(get_query, cancel_query))
        .routes(routes!(get_query_summary))
        .routes(routes!(get_records, release_records))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct WaitParameters {
    /// The longest time to wait for the end, in seconds. The default is 10, and 0 for `GET`.
    wait: Option<f64>,
}

impl WaitParameters {
    pub const SUBMISSION_DEFAULT_S: f64 = 10.0;

    pub fn get_duration(&self, default_s: f64) -> ApiResult<Duration> {
        parse_seconds("wait", self.wait.unwrap_or(default_s), 0.0..=MAX_WAIT_S)
    }
}

pub struct IdempotencyKey(pub Option<String>);

impl FromRequestParts<SharedState> for IdempotencyKey {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &SharedState) -> ApiResult<Self> {
        let Some(value) = parts.headers.get("idempotency-key") else { return Ok(Self(None)) };
        match value.to_str() {
            Ok(key) if (1..=MAX_IDEMPOTENCY_KEY_LENGTH).contains(&key.len()) => Ok(Self(Some(key.to_owned()))),
            _ => Err(ApiError::invalid_field(
                "Idempotency-Key",
                String::from_utf8_lossy(value.as_bytes()),
                format!("must have 1 to {MAX_IDEMPOTENCY_KEY_LENGTH} ASCII characters"),
            )),
        }
    }
}

struct AcceptsArrow(bool);

impl FromRequestParts<SharedState> for AcceptsArrow {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &SharedState) -> ApiResult<Self> {
        let mut media_types =
            parts.headers.get_all(ACCEPT).iter().flat_map(|value| value.to_str()).flat_map(|text| text.split(','));
        Ok(Self(media_types.any(|media_type| media_type.trim() == ARROW_MEDIA_TYPE)))
    }
}

fn build_json_response(status: StatusCode, body: serde_json::Result<Vec<u8>>) -> ApiResult<Response> {
    Ok((status, [(CONTENT_TYPE, "application/json")], body.map_err(ApiError::internal)?).into_response())
}

fn build_document_response(document: QueryDocument) -> ApiResult<Response> {
    let status = if document.state == QueryState::Running { StatusCode::ACCEPTED } else { StatusCode::OK };
    let path = format!("/v1/queries/{}", document.id);
    Ok(([(CONTENT_LOCATION, path)], build_json_response(status, encode_document(document))?).into_response())
}

/// Submit a query
///
/// With `Accept: application/vnd.apache.arrow.file`, a complete or partial answer is its export in the format `arrow`.
#[utoipa::path(post, path = "/v1/queries", tag = "queries", request_body = QueryRequest,
    params(WaitParameters,
        ("Idempotency-Key" = Option<String>, Header, description = "A user's repeated key returns the same query")),
    responses((status = OK, description = "The query has ended", body = QueryDocument),
        (status = ACCEPTED, description = "The query is running", body = QueryDocument)))]
async fn submit_query(
    State(state): State<SharedState>,
    provisional: ProvisionalCaller,
    Parameters(parameters): Parameters<WaitParameters>,
    IdempotencyKey(idempotency_key): IdempotencyKey,
    AcceptsArrow(accepts_arrow): AcceptsArrow,
    JsonBody(request): JsonBody<Box<QueryRequest>, MAX_BODY_SIZE>,
) -> ApiResult<Response> {
    let wait = parameters.get_duration(WaitParameters::SUBMISSION_DEFAULT_S)?;
    let (principal, catalog) = (provisional.caller.principal.clone(), provisional.caller.catalog.clone());
    let _reservation = state.wait_budget.reserve(principal.user.clone(), 1)?;
    let arrow_principal = accepts_arrow.then(|| principal.clone());
    let submission = Box::new(QuerySubmission { request: *request, principal, catalog, idempotency_key, wait });
    let document = provisional.submit_query(&state, submission).await?;
    match (arrow_principal, document.state) {
        (Some(principal), QueryState::Complete | QueryState::Partial) => {
            let location = [(CONTENT_LOCATION, format!("/v1/queries/{}", document.id))];
            Ok((location, Box::pin(export_document(state.clone(), principal, document, ExportFormat::Arrow)).await)
                .into_response())
        }
        _ => build_document_response(document),
    }
}

/// Get a query (its owner or an admin)
#[utoipa::path(get, path = "/v1/queries/{id}", tag = "queries", params(("id" = String, Path), WaitParameters),
    responses((status = OK, description = "The query has ended", body = QueryDocument),
        (status = ACCEPTED, description = "The query is running", body = QueryDocument)))]
async fn get_query(
    State(state): State<SharedState>,
    caller: Caller,
    PathId(id): PathId,
    Parameters(parameters): Parameters<WaitParameters>,
) -> ApiResult<Response> {
    let _reservation = state.wait_budget.reserve(caller.principal.user.clone(), 1)?;
    let read_query = |wait| state.engine.get_query(&id, &caller.principal, wait);
    let document = match state.shutdown.run_until_cancelled(read_query(parameters.get_duration(0.0)?)).await {
        Some(document) => document,
        None => read_query(Duration::ZERO).await,
    };
    build_document_response(document?)
}

/// Get the entry that lists a query (its owner or an admin)
#[utoipa::path(get, path = "/v1/queries/{id}/summary", tag = "queries", params(("id" = String, Path)),
    responses((status = OK, description = "Its time, its verdict and its target as typed", body = QuerySummary)))]
async fn get_query_summary(
    State(state): State<SharedState>,
    caller: Caller,
    PathId(id): PathId,
) -> ApiResult<Json<QuerySummary>> {
    Ok(Json(state.engine.get_query_summary(&id, &caller.principal).await?))
}

/// Cancel a query (its owner or an admin)
#[utoipa::path(delete, path = "/v1/queries/{id}", tag = "queries", params(("id" = String, Path)),
    responses((status = OK, description = "The terminal state, which is unchanged if the query had ended",
        body = QueryDocument)))]
async fn cancel_query(State(state): State<SharedState>, caller: Caller, PathId(id): PathId) -> ApiResult<Response> {
    build_document_response(state.engine.cancel_query(&id, &caller.principal).await?)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PageParameters {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The most entries in the page. The default is 1,000.
    pub limit: Option<u32>,
}

/// Get a page of a `records` query's rows (its owner or an admin)
#[utoipa::path(get, path = "/v1/queries/{id}/records", tag = "queries", params(("id" = String, Path), PageParameters),
    responses((status = OK, description = "Up to 100,000 rows", body = RecordPage)))]
async fn get_records(
    State(state): State<SharedState>,
    caller: Caller,
    PathId(id): PathId,
    Parameters(page): Parameters<PageParameters>,
) -> ApiResult<Response> {
    let page = state.engine.get_records(&id, &caller.principal, page.cursor.as_deref(), page.limit).await?;
    build_json_response(StatusCode::OK, encode_page(&page))
}

/// Release the stored result of a query (its owner or an admin)
///
/// The query then gives 410 and no longer counts against the quota. Its audit record stays.
#[utoipa::path(delete, path = "/v1/queries/{id}/records", tag = "queries", params(("id" = String, Path)),
    responses((status = NO_CONTENT, description = "Released")))]
async fn release_records(
    State(state): State<SharedState>,
    caller: Caller,
    PathId(id): PathId,
) -> ApiResult<StatusCode> {
    state.engine.release_query(&id, &caller.principal).await?;
    Ok(StatusCode::NO_CONTENT)
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ListParameters {
    /// The most queries, up to 1,000. The default is 100.
    limit: Option<u32>,
    /// The `id` of the last query of the previous page.
    cursor: Option<String>,
}

/// List the caller's retained queries, newest first
#[utoipa::path(get, path = "/v1/queries", tag = "queries", params(ListParameters),
    responses((status = OK, description = "The queries", body = QueryList)))]
async fn list_queries(
    State(state): State<SharedState>,
    caller: Caller,
    Parameters(parameters): Parameters<ListParameters>,
) -> ApiResult<Json<QueryList>> {
    let limit = check_range("limit", parameters.limit.unwrap_or(100), 1..=1_000)?;
    let list = state.engine.list_queries(&caller.principal, parameters.cursor.as_deref(), limit as usize).await?;
    Ok(Json(list))
}
