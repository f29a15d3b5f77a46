//! The web page, which is embedded in the binary.

use axum::http::header;
use axum::routing::get;

use super::ApiRouter;

/// The page loads nothing from another origin and runs no inline script.
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

macro_rules! embed_asset {
    ($name:literal, $media_type:literal) => {
        (
            concat!("/assets/", $name),
            concat!($media_type, "; charset=utf-8"),
            include_str!(concat!("../../../../web/", $name)),
        )
    };
}

/// Path, content type and content.
const ASSETS: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("../../../../web/index.html")),
    embed_asset!("style.css", "text/css"),
    embed_asset!("answer.js", "text/javascript"),
    embed_asset!("api.js", "text/javascript"),
    embed_asset!("charts.js", "text/javascript"),
    embed_asset!("dom.js", "text/javascript"),
    embed_asset!("main.js", "text/javascript"),
    embed_asset!("records.js", "text/javascript"),
    embed_asset!("status.js", "text/javascript"),
];

pub fn build_routes() -> ApiRouter {
    ASSETS.into_iter().fold(ApiRouter::new(), |router, (path, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
