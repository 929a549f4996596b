//! Serves the console, whose files are in `console/` and are built into the program. They hold no
//! data. The page asks for that as any client would, with its user's rights.

use axum::Router;
use axum::http::{HeaderValue, header};
use axum::response::Response;
use axum::routing::get;
use stratum_cluster::Node;

/// Only our own files run, no string can become HTML, and no other site can frame the page.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

macro_rules! files {
    ($($name:literal),+) => {
        [$((concat!("/console/", $name), include_str!(concat!("../console/", $name)))),+]
    };
}

pub(super) fn routes() -> Router<Node> {
    let page = ("/", include_str!("../console/index.html"));
    let parts = files!(
        "icon.svg",
        "style.css",
        "main.js",
        "api.js",
        "dom.js",
        "words.js",
        "overview.js",
        "top.js",
        "chart.js",
        "nodes.js",
        "shards.js",
        "shard.js",
        "history.js",
        "tables.js",
        "tree.js"
    );
    parts.into_iter().chain([page]).fold(Router::new(), |router, (path, text)| {
        let kind = match path.rsplit('.').next() {
            Some("js") => "text/javascript; charset=utf-8",
            Some("css") => "text/css; charset=utf-8",
            Some("svg") => "image/svg+xml",
            _ => "text/html; charset=utf-8",
        };
        router.route(path, get(([(header::CONTENT_TYPE, kind)], text)))
    })
}

/// For every answer, since any of them may quote stored data, and be opened in a browser.
pub(super) async fn confine(mut response: Response) -> Response {
    let rules = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    response.headers_mut().extend(rules.map(|(name, rule)| (name, HeaderValue::from_static(rule))));
    response
}
