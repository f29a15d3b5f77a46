//! `/v1/queries/{id}/export`.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderName, header};
use axum::response::{IntoResponse, Response};
use fedvar_api::export::{ARROW_MEDIA_TYPE, ExportFormat};
use fedvar_api::query::{QueryDocument, QueryResult, QueryState};
use fedvar_protocol::Name;
use fedvar_protocol::catalog::Principal;
use fedvar_tables::export::{Exporter, build_file_name, create_exporter, needs_pages};
use futures::TryStreamExt;
use serde::Deserialize;
use tokio::sync::{Semaphore, mpsc};
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::auth::Caller;
use crate::budget::Budget;
use crate::error::{ApiError, ApiResult};
use crate::http::{Parameters, PathId, attach_reservation};
use crate::state::SharedState;

const PAGE_ROW_COUNT: u32 = 16_384;
/// The memory for the pages that one export reads, encodes and sends at a time.
const PAGE_MEMORY_SIZE: usize = 24 << 20;
const EXPORT_BUDGET_SIZE: usize = 1 << 30;

/// The memory of the running exports, of which one user can hold a quarter.
static EXPORT_BUDGET: LazyLock<Arc<Budget<Name>>> =
    LazyLock::new(|| Budget::new("running exports", EXPORT_BUDGET_SIZE, EXPORT_BUDGET_SIZE / 4));
/// The answer of a long list takes hundreds of megabytes while it is encoded. No permit is held during a transfer.
static DOCUMENT_PERMITS: Semaphore = Semaphore::const_new(2);

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(export_query))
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
    stream_export(state, caller.principal, id, format).await
}

/// Returns the export of a complete or partial `document`. One that lacks rows or has many is read again in pages.
pub(super) async fn export_document(
    state: SharedState,
    principal: Principal,
    mut document: QueryDocument,
    format: ExportFormat,
) -> ApiResult<Response> {
    let is_small = |result: &QueryResult| {
        result.next_cursor.as_ref().is_none_or(Option::is_none)
            && result.variants.as_ref().map_or(0, Vec::len) <= PAGE_ROW_COUNT as usize
    };
    if !document.result.as_ref().is_some_and(is_small) {
        return stream_export(state, principal, document.id, format).await;
    }
    let (headers, has_rows) = (create_headers(format, &document), needs_pages(format, &document.query));
    let records = document.result.as_mut().and_then(|result| result.records.as_mut()).filter(|_| has_rows);
    let rows = records.map(std::mem::take).unwrap_or_default();
    let encode_file = || {
        let mut exporter = create_exporter(format, document)?;
        let mut file = exporter.encode_rows(&rows)?;
        file.extend(exporter.finish()?);
        std::io::Result::Ok(file)
    };
    let file = encode_file().map_err(|error| ApiError::unprocessable("invalid_format", error))?;
    Ok((headers, file).into_response())
}

fn create_headers(format: ExportFormat, document: &QueryDocument) -> [(HeaderName, String); 2] {
    let content_type = if format == ExportFormat::Arrow { ARROW_MEDIA_TYPE } else { "application/octet-stream" };
    let disposition = format!("attachment; filename=\"{}\"", build_file_name(format, document));
    [(header::CONTENT_TYPE, content_type.to_owned()), (header::CONTENT_DISPOSITION, disposition)]
}

async fn stream_export(
    state: SharedState,
    principal: Principal,
    id: String,
    format: ExportFormat,
) -> ApiResult<Response> {
    let mut reservation = EXPORT_BUDGET.reserve(principal.user.clone(), PAGE_MEMORY_SIZE)?;
    let permit = DOCUMENT_PERMITS.acquire().await.map_err(ApiError::internal)?;
    let document = state.engine.get_query(&id, &principal, Duration::ZERO).await?;
    if matches!(document.state, QueryState::Running | QueryState::Failed) {
        return Err(ApiError::conflict(
            "no_result",
            format!("query {id} is running or has failed, so it has no export"),
        ));
    }
    let headers = create_headers(format, &document);
    let has_rows = needs_pages(format, &document.query);
    let encoding = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        let mut exporter = create_exporter(format, document)?;
        std::io::Result::Ok((exporter.encode_rows(&[])?, exporter))
    });
    let (first_piece, exporter) = encoding.await?.map_err(|error| ApiError::unprocessable("invalid_format", error))?;
    reservation.grow(first_piece.len())?;

    let (sender, receiver) = mpsc::channel(1);
    sender.send(Ok(Piece::Page(first_piece))).await.map_err(ApiError::internal)?;
    let export = Export { state, id, principal, sender };
    let reservation = Arc::new(reservation);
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
    let pieces = pieces.map_ok(move |bytes| attach_reservation(bytes.into(), reservation.clone()));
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
