//! `/v1/annotations`.

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use fedvar_api::annotation::{AnnotationCheck, AnnotationOptions, MAX_BATCH_SIZE};
use fedvar_api::export::ARROW_MEDIA_TYPE;
use fedvar_tables::annotation::encode_batch;
use utoipa_axum::routes;

use super::ApiRouter;
use crate::auth::Caller;
use crate::error::{ApiError, ApiResult};
use crate::http::{JsonBody, Parameters, RawBody};
use crate::state::SharedState;

pub fn build_routes() -> ApiRouter {
    ApiRouter::new().routes(routes!(annotate_variants)).routes(routes!(check_annotation))
}

/// Get the totals of up to 25,000 variants, without storing any of them
///
/// The body has one variant on each line. Nearby variants in one request share their reads. The audit log keeps only
/// their number and the hash of the body.
#[utoipa::path(post, path = "/v1/annotations", tag = "queries", params(AnnotationOptions),
    request_body(content = String, content_type = "text/plain"),
    responses((status = OK, content_type = "application/vnd.apache.arrow.file",
        description = "For each line: verdict, carrier_count, allele_count, allele_frequency, homozygous_count, \
            sample_count, is_partial, is_unlifted and error. The metadata `fedvar.status` names incomplete and stale sites")))]
async fn annotate_variants(
    State(state): State<SharedState>,
    caller: Caller,
    Parameters(options): Parameters<AnnotationOptions>,
    RawBody(content): RawBody<MAX_BATCH_SIZE>,
) -> ApiResult<Response> {
    let _reservation = state.wait_budget.reserve(caller.principal.user.clone(), 1)?;
    let text =
        str::from_utf8(&content).map_err(|error| ApiError::malformed(format!("invalid request body: {error}")))?;
    let batch = state.engine.annotate_variants(&options, text, caller.principal).await?;
    Ok(([(CONTENT_TYPE, ARROW_MEDIA_TYPE)], encode_batch(&batch).map_err(ApiError::internal)?).into_response())
}

/// Check the assembly, the options and the budget of a file before its first batch
#[utoipa::path(post, path = "/v1/annotations/check", tag = "queries", params(AnnotationOptions),
    request_body = AnnotationCheck, responses((status = NO_CONTENT, description = "The file can be annotated")))]
async fn check_annotation(
    State(state): State<SharedState>,
    caller: Caller,
    Parameters(options): Parameters<AnnotationOptions>,
    JsonBody(check): JsonBody<AnnotationCheck>,
) -> ApiResult<StatusCode> {
    state.engine.check_annotation(&options, &check, &caller.principal, &caller.catalog)?;
    Ok(StatusCode::NO_CONTENT)
}
