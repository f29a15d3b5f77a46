//! The web page, which is embedded in the binary.

use axum::http::header;
use axum::routing::get;

use super::ApiRouter;

/// The page loads nothing from another origin and runs no inline script.
const CONTENT_SECURITY_POLICY: &str =
    "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// Path, content type and content. `npm run build` in `web/` writes the last two.
const ASSETS: [(&str, &str, &str); 3] = [
    ("/", "text/html; charset=utf-8", include_str!("../../../../web/index.html")),
    ("/assets/app.css", "text/css; charset=utf-8", include_str!("../../../../web/dist/app.css")),
    ("/assets/app.js", "text/javascript; charset=utf-8", include_str!("../../../../web/dist/app.js")),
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
