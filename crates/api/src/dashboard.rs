//! The dashboard's static files, embedded in the binary. They hold no data and need no token.

use axum::Router;
use axum::http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS,
};
use axum::routing::get;

/// The page holds a token, so it may neither load from nor send to any other origin.
const SECURITY_POLICY: &str = "default-src 'self'; base-uri 'none'; frame-ancestors 'none'";

const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

/// Path, media type and content.
const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../dashboard/index.html")),
    ("/dashboard/style.css", "text/css; charset=utf-8", include_str!("../dashboard/style.css")),
    ("/dashboard/icon.svg", "image/svg+xml", include_str!("../dashboard/icon.svg")),
    ("/dashboard/main.js", JAVASCRIPT, include_str!("../dashboard/main.js")),
    ("/dashboard/api.js", JAVASCRIPT, include_str!("../dashboard/api.js")),
    ("/dashboard/dom.js", JAVASCRIPT, include_str!("../dashboard/dom.js")),
    ("/dashboard/health.js", JAVASCRIPT, include_str!("../dashboard/health.js")),
    ("/dashboard/search.js", JAVASCRIPT, include_str!("../dashboard/search.js")),
    ("/dashboard/lookup.js", JAVASCRIPT, include_str!("../dashboard/lookup.js")),
    ("/dashboard/statement.js", JAVASCRIPT, include_str!("../dashboard/statement.js")),
    ("/dashboard/shards.js", JAVASCRIPT, include_str!("../dashboard/shards.js")),
    ("/dashboard/tooltip.js", JAVASCRIPT, include_str!("../dashboard/tooltip.js")),
    ("/dashboard/holds.js", JAVASCRIPT, include_str!("../dashboard/holds.js")),
    ("/dashboard/view.js", JAVASCRIPT, include_str!("../dashboard/view.js")),
    ("/dashboard/charts.js", JAVASCRIPT, include_str!("../dashboard/charts.js")),
    ("/dashboard/format.js", JAVASCRIPT, include_str!("../dashboard/format.js")),
];

pub(crate) fn add_routes<S: Clone + Send + Sync + 'static>(router: Router<S>) -> Router<S> {
    FILES.iter().fold(router, |router, &(path, media_type, content)| {
        let headers = [
            (CONTENT_TYPE, media_type),
            (CONTENT_SECURITY_POLICY, SECURITY_POLICY),
            (X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (CACHE_CONTROL, "no-cache"),
        ];
        router.route(path, get((headers, content)))
    })
}
