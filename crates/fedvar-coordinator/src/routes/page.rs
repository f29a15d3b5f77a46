//! The web page, which is embedded in the binary.

use axum::http::header;
use axum::routing::get;

use super::ApiRouter;

/// The page loads nothing from another origin and runs no inline script. Its list parser is WebAssembly.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; \
    img-src 'self' data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

/// Path, content type and content. `npm run build` in `web/` and `scripts/build-wasm` write the last three.
const ASSETS: [(&str, &str, &[u8]); 4] = [
    ("/", "text/html; charset=utf-8", include_bytes!("../../../../web/index.html")),
    ("/assets/app.css", "text/css; charset=utf-8", include_bytes!("../../../../web/dist/app.css")),
    ("/assets/app.js", "text/javascript; charset=utf-8", include_bytes!("../../../../web/dist/app.js")),
    ("/assets/lists.wasm", "application/wasm", include_bytes!("../../../../web/wasm/lists.wasm")),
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
