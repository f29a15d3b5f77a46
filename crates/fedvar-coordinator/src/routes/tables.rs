//! `/v1/lists` and `/v1/queries/{id}/export`.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use fedvar_api::export::ExportFormat;
use fedvar_api::query::QueryState;
use fedvar_protocol::catalog::Principal;
use fedvar_tables::export::{Exporter, create_exporter};
use fedvar_tables::list::{ListError, MAX_LIST_SIZE, parse_region_list, parse_variant_list};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, SemaphorePermit, mpsc};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::ApiRouter;
use crate::auth::Caller;
use crate::error::{ApiError, ApiResult};
use crate::http::{Parameters, PathId, RawBody};
use crate::state::SharedState;

const PAGE_ROW_COUNT: u32 = 16_384;
const MAX_EXPORT_COUNT: usize = 32;

/// An export holds up to about 20 MB, and a list at its size limit about 200 MB while it is parsed.
static EXPORT_PERMITS: Semaphore = Semaphore::const_new(MAX_EXPORT_COUNT);
static LIST_PERMITS: Semaphore = Semaphore::const_new(2);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(parse_list)).routes(routes!(export_query))
}

#[derive(Clone, Copy, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum ListKind {
    /// A VCF, CSV or TSV file.
    Variants,
    /// A BED file.
    Regions,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ListParameters {
    #[param(inline)]
    kind: ListKind,
}

/// The target field of a query.
#[derive(Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum TargetList {
    Variants(Vec<String>),
    Regions(Vec<String>),
}

/// Convert a file to the `variants` or `regions` of a query
#[utoipa::path(post, path = "/v1/lists", tag = "queries", params(ListParameters),
    request_body(content = String, content_type = "application/octet-stream"),
    responses((status = OK, description = "The entries, in order", body = TargetList)))]
async fn parse_list(
    _: Caller,
    Parameters(parameters): Parameters<ListParameters>,
    RawBody(content): RawBody<MAX_LIST_SIZE>,
) -> ApiResult<Json<TargetList>> {
    let permit = LIST_PERMITS.acquire().await.map_err(ApiError::internal)?;
    let list = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        match parameters.kind {
            ListKind::Variants => parse_variant_list(&content).map(TargetList::Variants),
            ListKind::Regions => parse_region_list(&content).map(TargetList::Regions),
        }
    });
    list.await?.map(Json).map_err(|error| match error {
        ListError::TooLarge => ApiError::too_large(error),
        _ => ApiError::unprocessable("invalid_list", error),
    })
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ExportParameters {
    #[param(inline)]
    format: ExportFormat,
}

/// Download the whole answer of a complete or partial query (its owner or an admin)
#[utoipa::path(get, path = "/v1/queries/{id}/export", tag = "queries", params(("id" = String, Path), ExportParameters),
    responses((status = OK, description = "The file. A failure after its start aborts the response.",
        body = String, content_type = "application/octet-stream")))]
async fn export_query(
    State(state): State<SharedState>,
    caller: Caller,
    PathId(id): PathId,
    Parameters(ExportParameters { format }): Parameters<ExportParameters>,
) -> ApiResult<Response> {
    let document = state.engine.get_query(&id, &caller.principal, Duration::ZERO).await?;
    if matches!(document.state, QueryState::Running | QueryState::Failed) {
        return Err(ApiError::conflict(
            "no_result",
            format!("query {id} is running or has failed, so it has no export"),
        ));
    }
    let permit = EXPORT_PERMITS.try_acquire();
    let permit = permit.map_err(|_| ApiError::busy(format!("{MAX_EXPORT_COUNT} exports are already running")))?;
    let exporter =
        create_exporter(format, &document).map_err(|error| ApiError::unprocessable("invalid_format", error))?;
    let suffix = if document.state == QueryState::Partial { "-partial" } else { "" };
    let disposition = format!("attachment; filename=\"fedvar-{}{suffix}.{}\"", document.id, format.name());
    let has_rows = document.result.is_some_and(|result| result.records.is_some());

    let (sender, receiver) = mpsc::channel(1);
    let export = Export { state, id, principal: caller.principal, sender, _permit: permit };
    tokio::spawn(async move {
        let last_piece = export.send_pages(exporter, has_rows).await;
        let _ = export.sender.send(last_piece.map(Piece::Last)).await;
    });
    // The body ends normally only after the last piece, so that a failure cannot truncate the file.
    let pieces = futures::stream::try_unfold(Some(receiver), |receiver| async move {
        let Some(mut receiver) = receiver else { return ApiResult::Ok(None) };
        Ok(Some(match receiver.recv().await.ok_or_else(|| ApiError::internal("the export stopped"))?? {
            Piece::Page(bytes) => (bytes, Some(receiver)),
            Piece::Last(bytes) => (bytes, None),
        }))
    });
    let headers = [(header::CONTENT_TYPE, "application/octet-stream"), (header::CONTENT_DISPOSITION, &disposition)];
    Ok((headers, Body::from_stream(pieces)).into_response())
}

enum Piece {
    Page(Vec<u8>),
    Last(Vec<u8>),
}

struct Export {
    state: SharedState,
    id: String,
    principal: Principal,
    sender: mpsc::Sender<ApiResult<Piece>>,
    _permit: SemaphorePermit<'static>,
}

impl Export {
    /// Encodes each page while it reads the next one, and returns the end of the file.
    async fn send_pages(&self, mut exporter: Box<dyn Exporter>, has_rows: bool) -> ApiResult<Vec<u8>> {
        let read_page = async |cursor: Option<String>| {
            self.state.engine.get_records(&self.id, &self.principal, cursor.as_deref(), Some(PAGE_ROW_COUNT)).await
        };
        let mut next_page = if has_rows { Some(read_page(None).await?) } else { None };
        while let Some(page) = next_page.take() {
            let encoding = tokio::task::spawn_blocking(move || (exporter.encode_rows(&page.records), exporter));
            if page.next_cursor.is_some() {
                next_page = Some(read_page(page.next_cursor).await?);
            }
            let bytes;
            (bytes, exporter) = encoding.await?;
            self.sender.send(Ok(Piece::Page(bytes.map_err(ApiError::internal)?))).await.map_err(ApiError::internal)?;
        }
        tokio::task::spawn_blocking(|| exporter.finish()).await?.map_err(ApiError::internal)
    }
}
