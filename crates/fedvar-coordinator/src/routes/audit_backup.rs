//! The audit log's part of `/v1/backup`.

use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use fedvar_results::backup_file::{MAX_FRAME_SIZE, encode_audit_frame};
use futures::{StreamExt, stream};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::auth::Admin;
use crate::error::{ApiError, ApiResult};
use crate::http::RawBody;
use crate::state::SharedState;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(restore_audit_part)).routes(routes!(record_audit_gap))
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct BackupParameters {
    /// Leaves out the audit log.
    #[serde(default)]
    pub catalog_only: bool,
}

/// Returns `compressed_catalog` followed by the audit log.
pub async fn append_audit_log(state: SharedState, compressed_catalog: Vec<u8>) -> ApiResult<Body> {
    let (first_part, cursor) = state.results.read_audit_backup(None).await.map_err(|error| {
        ApiError::unavailable(
            "unavailable",
            format!("cannot read the audit log, which --catalog-only leaves out: {error}"),
        )
    })?;
    let later_frames = stream::try_unfold((state, cursor), async |(state, cursor)| {
        let Some(cursor) = cursor else { return ApiResult::Ok(None) };
        let (part, next_cursor) = state.results.read_audit_backup(Some(cursor)).await?;
        Ok(Some((encode_audit_frame(&part), (state, next_cursor))))
    });
    let first_frames = stream::iter([compressed_catalog, encode_audit_frame(&first_part)].map(Ok));
    Ok(Body::from_stream(first_frames.chain(later_frames).chain(stream::iter([Ok(encode_audit_frame(&[]))]))))
}

/// Restore one part of the audit log of a backup that is too large for one request (admin)
#[utoipa::path(post, path = "/v1/backup/audit", tag = "operation", request_body(content_type = "application/octet-stream"),
    responses((status = NO_CONTENT, description = "Restored")))]
async fn restore_audit_part(
    State(state): State<SharedState>,
    _: Admin,
    RawBody(part): RawBody<MAX_FRAME_SIZE>,
) -> ApiResult<StatusCode> {
    state.results.restore_audit_backup(part).await?;
    Ok(StatusCode::NO_CONTENT)
}

/// Record that the restored audit log is incomplete, so that every audit page names the gap (admin)
#[utoipa::path(post, path = "/v1/backup/audit/gap", tag = "operation",
    responses((status = NO_CONTENT, description = "Recorded")))]
async fn record_audit_gap(State(state): State<SharedState>, _: Admin) -> ApiResult<StatusCode> {
    state.results.record_incomplete_restore().await?;
    Ok(StatusCode::NO_CONTENT)
}
