//! The gateway API's start-up, shared state and admission of requests.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::Method;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use curlew_api::{ProblemKind, ResponseBarrier};
use futures::StreamExt;
use http_body_util::BodyExt;

use crate::body::BodyReader;
use crate::connection::{DrainSignal, Endpoint};
use crate::credentials::{SharedCredentials, get_bearer_token};
use crate::error::ApiError;
use crate::overload::RetrySchedule;
use crate::quota::{Quota, attach_permit, reserve_response_memory};
use crate::revocation::ConnectionTrust;
use crate::{
    ApiConfig, BackendError, GatewayBackend, HttpMetrics, Server, ServerError, monitoring, openapi,
    routes, web_page,
};

/// The `POST` requests that change nothing.
const READING_PATHS: [&str; 4] =
    ["/v1/payments/check", "/v1/payments/lookup", "/v1/statements/check", "/v1/advice"];

/// Starts the gateway API and its web page, and returns once they listen.
///
/// `/metrics` needs an API token, and serves the result of `encode_metrics`, as in
/// [`serve_monitoring`](crate::serve_monitoring).
pub async fn serve<B: GatewayBackend + ResponseBarrier>(
    config: ApiConfig,
    backend: Arc<B>,
    metrics: HttpMetrics,
    encode_metrics: impl Fn() -> String + Send + Sync + 'static,
) -> Result<Server, ServerError> {
    let ApiConfig { listen_address, web_listen_address, limits, member, .. } = config;
    config.get_directory().get_name(member).ok_or(ServerError::UnknownMember(member.0))?;
    let credentials = SharedCredentials::load(&config)?;
    let gateway = Arc::new(Gateway {
        credentials: credentials.clone(),
        web_address: OnceLock::new(),
        drain_signal: DrainSignal::default(),
        config,
        backend: backend.clone(),
        body_reader: BodyReader::new(&limits),
        retry_schedule: RetrySchedule::default(),
        requests: Quota::new("requests", limits.request_count),
        response_memory: Quota::new("bytes of responses", limits.buffered_response_bytes),
        verdict_streams: Quota::new("verdict streams", limits.verdict_stream_count),
    });
    let check_readiness = move || backend.get_policy().map(drop).map_err(|error| error.to_string());
    let require_token = |token_kind| {
        middleware::from_fn_with_state((gateway.clone(), token_kind), admit_request::<B>)
    };
    let build_page_router = |token_kind| {
        let router = routes::build_viewer_router().route_layer(require_token(token_kind));
        router.with_state(gateway.clone()).merge(web_page::build_router())
    };
    let mut companion = None;
    if let Some(address) = web_listen_address {
        let server =
            web_page::serve_on_loopback(address, build_page_router(TokenKind::Viewer), limits)?;
        gateway.web_address.get_or_init(|| server.get_local_address());
        companion = Some(Box::new(server));
    }
    let router = routes::build_router()
        .with_state(gateway.clone())
        .merge(monitoring::build_metrics_router(encode_metrics))
        .route_layer(require_token(TokenKind::Api))
        .merge(build_page_router(TokenKind::Any))
        .route("/openapi.json", get(openapi::get_description))
        .merge(monitoring::build_probe_router(check_readiness));
    let (router, drain_signal) = (web_page::add_fallbacks(router), gateway.drain_signal.clone());
    let endpoint = Endpoint { router, tls: Some(credentials), limits, metrics, drain_signal };
    let mut server = endpoint.start_server(listen_address)?;
    (server.companion, server.requests) = (companion, Some(gateway.requests.clone()));
    Ok(server)
}

/// The bearer tokens that a route accepts.
#[derive(Clone, Copy, PartialEq, Eq)]
enum TokenKind {
    Api,
    Viewer,
    Any,
}

/// The state of the request handlers.
pub(crate) struct Gateway<B> {
    pub config: ApiConfig,
    pub backend: Arc<B>,
    pub body_reader: BodyReader,
    pub retry_schedule: RetrySchedule,
    pub verdict_streams: Quota,
    pub response_memory: Quota,
    pub credentials: SharedCredentials,
    /// The bound address of [`ApiConfig::web_listen_address`].
    pub web_address: OnceLock<SocketAddr>,
    pub drain_signal: DrainSignal,
    requests: Quota,
}

impl<B> Gateway<B> {
    /// Awaits the backend's `call` for at most the backend timeout.
    pub async fn await_backend<T>(
        &self,
        call: impl Future<Output = Result<T, BackendError>>,
    ) -> Result<T, BackendError> {
        let timeout = self.config.limits.backend_timeout;
        tokio::time::timeout(timeout, call).await.unwrap_or_else(|_| {
            Err(BackendError::Unavailable(format!("the gateway had no result after {timeout:?}")))
        })
    }
}

async fn admit_request<B: GatewayBackend + ResponseBarrier>(
    State((gateway, token_kind)): State<(Arc<Gateway<B>>, TokenKind)>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let find_token = |token| {
        let credentials = gateway.credentials.get_current();
        let find_viewer_token = || credentials.find_viewer_token(token);
        match token_kind {
            TokenKind::Api => credentials.find_api_token(token),
            TokenKind::Viewer => find_viewer_token(),
            TokenKind::Any => credentials.find_api_token(token).or_else(find_viewer_token),
        }
    };
    let Some(revocation) = get_bearer_token(request.headers()).and_then(find_token) else {
        let detail = "expected `Authorization: Bearer TOKEN` with a token of this gateway";
        return Err(ApiError::new(ProblemKind::Unauthorized, detail));
    };
    if let Some(trust) = request.extensions().get::<ConnectionTrust>() {
        trust.add_token(&revocation);
    }
    let permit = gateway.requests.reserve_units(1)?;
    let has_effect =
        request.method() == Method::POST && !READING_PATHS.contains(&request.uri().path());
    // A handler acts only after it has read the body to its end, and so has dropped `body_guard`.
    let body_guard = Arc::new(());
    let unread_body = Arc::downgrade(&body_guard);
    let request = request.map(|body| {
        Body::new(body.map_err(move |error| {
            let _ = &body_guard;
            error
        }))
    });
    let respond = async {
        let response = delay_response(&gateway.backend, next.run(request).await).await;
        if has_effect {
            return response;
        }
        reserve_response_memory(&gateway.response_memory, response).await.into_response()
    };
    let may_have_taken_effect = || has_effect && unread_body.strong_count() == 0;
    Ok(attach_permit(revocation.guard_response(respond, may_have_taken_effect).await?, permit))
}

/// Delays `response`, or each chunk of a streamed one, by [`ResponseBarrier::wait_for_write_log`].
async fn delay_response<B: GatewayBackend + ResponseBarrier>(
    backend: &Arc<B>,
    response: Response,
) -> Response {
    if response.body().size_hint().exact().is_some() {
        backend.wait_for_write_log().await;
        return response;
    }
    let backend = backend.clone();
    let delay_chunk = move |chunk| {
        let backend = backend.clone();
        async move {
            backend.wait_for_write_log().await;
            chunk
        }
    };
    response.map(|body| Body::from_stream(body.into_data_stream().then(delay_chunk)))
}
