//! The static files of the web page. They hold no data, so they need no token.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::http::header::{
    ACCEPT, CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY,
    X_CONTENT_TYPE_OPTIONS,
};
use axum::http::{HeaderMap, HeaderName, Method, Uri};
use axum::response::Redirect;
use axum::routing::get;

use crate::connection::Endpoint;
use crate::{HttpMetrics, Limits, Server, ServerError, routes};

/// The most connections to the loopback address of the web page.
const LOOPBACK_CONNECTION_COUNT: usize = 64;

/// Only the page's own files load, and no string can become markup or script.
const POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";

const HEADERS: [(HeaderName, &str); 4] = [
    (CONTENT_SECURITY_POLICY, POLICY),
    (X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (REFERRER_POLICY, "no-referrer"),
    (CACHE_CONTROL, "no-cache"),
];

/// Expands to the path, media type and content of each named file in `web/assets`.
macro_rules! embed_assets {
    ($($media_type:literal: [$($name:literal),+],)+) => {
        &[
            ("/", "text/html; charset=utf-8", include_str!("../web/assets/index.html")),
            $($((
                concat!("/assets/", $name),
                concat!($media_type, "; charset=utf-8"),
                include_str!(concat!("../web/assets/", $name)),
            ),)+)+
        ]
    };
}

const ASSETS: &[(&str, &str, &str)] = embed_assets! {
    "text/css": ["panels.css", "style.css"],
    "image/svg+xml": ["icon.svg"],
    "text/javascript": [
        "api.js", "chart.js", "custody.js", "day.js", "dom.js", "format.js", "health.js",
        "lookup.js", "main.js", "token.js", "transactions.js", "verdicts.js", "violations.js"
    ],
};

/// Like [`routes::add_fallbacks`], but redirects a browser from an unknown path outside the API to
/// the page. The browser keeps the fragment, so an intact viewer token still signs in.
pub(crate) fn add_fallbacks(router: Router) -> Router {
    routes::add_fallbacks(router).fallback(async |method: Method, uri: Uri, headers: HeaderMap| {
        let accept = headers.get(ACCEPT).and_then(|value| value.to_str().ok()).unwrap_or_default();
        if method != Method::GET || !accept.contains("text/html") || uri.path().starts_with("/v1/")
        {
            return Err(routes::create_unknown_path_error());
        }
        // A relative target also works behind a proxy that adds a path prefix.
        let depth = uri.path().matches('/').skip(1).count();
        Ok(Redirect::to(&format!("./{}?unknown-path", "../".repeat(depth))))
    })
}

pub(crate) fn build_router() -> Router {
    ASSETS.iter().fold(Router::new(), |router, &(path, media_type, content)| {
        router.route(path, get(async move || (HEADERS, [(CONTENT_TYPE, media_type)], content)))
    })
}

/// Serves `router` over plain HTTP on `address`, which must be a loopback address.
pub(crate) fn serve_on_loopback(
    address: SocketAddr,
    router: Router,
    limits: Limits,
) -> Result<Server, ServerError> {
    if !address.ip().is_loopback() {
        return Err(ServerError::WebAddress(address));
    }
    let (router, metrics) = (add_fallbacks(router), HttpMetrics::default());
    let limits = Limits { connection_count: LOOPBACK_CONNECTION_COUNT, ..limits };
    Endpoint { router, tls: None, limits, metrics, drain_signal: Arc::default() }
        .start_server(address)
}
