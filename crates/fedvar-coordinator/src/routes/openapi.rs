//! The OpenAPI document, which is derived from the routes.

use axum::Router;
use axum::http::header;
use axum::routing::get;
use bytes::Bytes;
use fedvar_api::error::ErrorBody;
use fedvar_api::query::VariantResult;
use serde_json::json;
use utoipa::OpenApi;

use super::ApiRouter;
use crate::state::SharedState;

#[derive(OpenApi)]
#[openapi(
    info(title = "fedvar", description = "Federated, in-place queries of genomic variants."),
    components(schemas(ErrorBody, VariantResult))
)]
struct BaseDocument;

/// Returns the routes of `api`, and `/openapi.json`, which describes them.
pub fn publish_document(api: ApiRouter) -> Router<SharedState> {
    let (router, specification) = ApiRouter::with_openapi(BaseDocument::openapi()).merge(api).split_for_parts();
    let mut document = json!(specification);
    document["components"]["securitySchemes"] = json!({"bearer": {"type": "http", "scheme": "bearer"}});
    document["security"] = json!([{"bearer": []}]);
    let paths = document["paths"].as_object_mut().into_iter().flat_map(|paths| paths.values_mut());
    for operation in paths.filter_map(|path| path.as_object_mut()).flat_map(|methods| methods.values_mut()) {
        if let Some(responses) = operation.get_mut("responses").and_then(|responses| responses.as_object_mut()) {
            responses.entry("default").or_insert(json!({
                "description": "The request failed. Statuses 429 and 503 have a Retry-After header.",
                "content": {"application/json": {"schema": {"$ref": "#/components/schemas/ErrorBody"}}},
            }));
        }
    }
    let response = ([(header::CONTENT_TYPE, "application/json")], Bytes::from(document.to_string()));
    router.route("/openapi.json", get(async || response))
}
