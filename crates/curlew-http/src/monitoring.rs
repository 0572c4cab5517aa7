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
    let router = add_fallbacks(build_router(check_readiness, encode_metrics));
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

struct Probes {
    check_readiness: Box<dyn Fn() -> Result<(), String> + Send + Sync>,
    encode_metrics: Box<dyn Fn() -> String + Send + Sync>,
}

pub(crate) fn build_router(
    check_readiness: impl Fn() -> Result<(), String> + Send + Sync + 'static,
    encode_metrics: impl Fn() -> String + Send + Sync + 'static,
) -> Router {
    Router::new()
        .route("/health", get(get_health))
        .route("/ready", get(get_readiness))
        .route("/metrics", get(get_metrics))
        .with_state(Arc::new(Probes {
            check_readiness: Box::new(check_readiness),
            encode_metrics: Box::new(encode_metrics),
        }))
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
async fn get_readiness(State(probes): State<Arc<Probes>>) -> Result<&'static str, ApiError> {
    (probes.check_readiness)().map_err(|reason| ApiError::new(ProblemKind::Unavailable, reason))?;
    Ok("ready\n")
}

/// Get the metrics for Prometheus
#[utoipa::path(get, path = "/metrics", tag = "monitoring", security(()), responses((
    status = 200, description = "The metrics", body = String,
    content_type = "application/openmetrics-text",
)))]
async fn get_metrics(State(probes): State<Arc<Probes>>) -> impl IntoResponse {
    ([(CONTENT_TYPE, OPENMETRICS)], (probes.encode_metrics)())
}
