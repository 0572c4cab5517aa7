//! Health, readiness and metrics.

use std::net::SocketAddr;
use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use curlew_api::ProblemKind;

use crate::connection::Endpoint;
use crate::error::ApiError;
use crate::routes::add_fallbacks;
use crate::{HttpMetrics, Limits, Server, ServerError};

const OPENMETRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const CONNECTION_COUNT: usize = 64;

/// Starts a plain HTTP server on `listen_address` with three paths:
///
/// - `/health` is always 200;
/// - `/ready` is 200, or 503 with the reason that `check_readiness` returns;
/// - `/metrics` is the result of `encode_metrics`, in the OpenMetrics text format that
///   `prometheus_client::encoding::text::encode` writes.
pub async fn serve_monitoring(
    listen_address: SocketAddr,
    check_readiness: impl Fn() -> Result<(), String> + Send + Sync + 'static,
    encode_metrics: impl Fn() -> String + Send + Sync + 'static,
) -> Result<Server, ServerError> {
    let router = build_probe_router(check_readiness).merge(build_metrics_router(encode_metrics));
    let router = add_fallbacks(router);
    let limits = Limits { connection_count: CONNECTION_COUNT, ..Limits::default() };
    Endpoint {
        router,
        tls: None,
        limits,
        metrics: HttpMetrics::default(),
        drain_signal: Arc::default(),
    }
    .start_server(listen_address)
}

type ReadinessCheck = Arc<dyn Fn() -> Result<(), String> + Send + Sync>;
type MetricsEncoder = Arc<dyn Fn() -> String + Send + Sync>;

/// Serves `/health` and `/ready`, whose responses depend on no request.
pub(crate) fn build_probe_router(
    check_readiness: impl Fn() -> Result<(), String> + Send + Sync + 'static,
) -> Router {
    let router =
        Router::new().route("/health", get(get_health)).route("/ready", get(get_readiness));
    router.with_state(Arc::new(check_readiness) as ReadinessCheck)
}

/// Serves `/metrics`. On a quiet network, a gateway's counters show which member has received a payment.
pub(crate) fn build_metrics_router(
    encode_metrics: impl Fn() -> String + Send + Sync + 'static,
) -> Router {
    let router = Router::new().route("/metrics", get(get_metrics));
    router.with_state(Arc::new(encode_metrics) as MetricsEncoder)
}

/// Check that the process responds
#[utoipa::path(get, path = "/health", tag = "monitoring", security(()),
    responses((status = 200, description = "The process is running", body = String)))]
async fn get_health() -> &'static str {
    "ok\n"
}

/// Check that the gateway takes submissions
#[utoipa::path(get, path = "/ready", tag = "monitoring", security(()), responses(
    (status = 200, description = "The gateway is ready", body = String),
    (status = 503, description = "The gateway is not ready; `detail` gives the reason"),
))]
async fn get_readiness(
    State(check_readiness): State<ReadinessCheck>,
) -> Result<&'static str, ApiError> {
    check_readiness().map_err(|reason| ApiError::new(ProblemKind::Unavailable, reason))?;
    Ok("ready\n")
}

/// Get the metrics for Prometheus
#[utoipa::path(get, path = "/metrics", tag = "monitoring", responses((
    status = 200, description = "The metrics", body = String,
    content_type = "application/openmetrics-text",
)))]
async fn get_metrics(State(encode_metrics): State<MetricsEncoder>) -> impl IntoResponse {
    ([(CONTENT_TYPE, OPENMETRICS)], encode_metrics())
}
