//! The endpoints under `/v1`.

mod admission;
pub(crate) mod advice;
pub(crate) mod check;
pub(crate) mod days;
pub(crate) mod network;
pub(crate) mod overview;
pub(crate) mod payments;
mod progress;
pub(crate) mod reaudits;
pub(crate) mod selectors;
pub(crate) mod statements;
pub(crate) mod totals;
mod verdict_stream;
pub(crate) mod verdicts;
pub(crate) mod voids;

use std::sync::Arc;

use axum::Router;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::Method;
use axum::routing::{get, post};
use bytes::Bytes;
use curlew_api::ProblemKind;
use serde::Serialize;

use crate::GatewayBackend;
use crate::error::ApiError;
use crate::gateway::Gateway;

type GatewayState<B> = State<Arc<Gateway<B>>>;

/// A query whose rejection the handler converts to a problem document.
pub(crate) type QueryResult<T> = Result<Query<T>, QueryRejection>;

/// The endpoints that the web page reads, which a viewer token opens too.
/// The second header makes nginx pass each line on at once.
const STREAM_HEADERS: [(&str, &str); 2] =
    [("content-type", curlew_api::NDJSON), ("x-accel-buffering", "no")];

pub(crate) fn build_viewer_router<B: GatewayBackend>() -> Router<Arc<Gateway<B>>> {
    Router::new()
        .route("/v1/overview", get(overview::get_overview))
        .route("/v1/payments", get(payments::get_payment))
        .route("/v1/verdicts", get(verdicts::list_verdicts))
        .route("/v1/certificates/{position}", get(verdicts::get_certificate))
        .route("/v1/days/{date}", get(days::get_day_report))
}

/// The endpoints that need an API token.
pub(crate) fn build_router<B: GatewayBackend>() -> Router<Arc<Gateway<B>>> {
    Router::new()
        .route("/v1/payments", post(payments::submit_payments))
        .route("/v1/payments/check", post(check::check_payments))
        .route("/v1/payments/lookup", post(payments::look_up_payments))
        .route("/v1/payments/void", post(voids::void_payments))
        .route("/v1/verdicts/stream", get(verdicts::stream_verdicts))
        .route("/v1/viewer-tokens", post(overview::create_viewer_token))
        .route("/v1/statements", post(statements::submit_statements))
        .route("/v1/statements/check", post(totals::check_statements))
        .route("/v1/days/{date}/headroom", get(totals::get_day_headroom))
        .route("/v1/days/{date}/totals", get(totals::get_day_totals))
        .route("/v1/days/{date}/exposure", get(days::list_exposure_verdicts))
        .route("/v1/days/{date}/certificate", get(days::get_daily_certificate))
        .route("/v1/reaudits", get(reaudits::list_reaudits))
        .route("/v1/reaudits/verdicts", get(reaudits::list_reaudit_verdicts))
        .route("/v1/reaudits/certificate", get(reaudits::get_reaudit_certificate))
        .route("/v1/advice", post(advice::create_advices))
        .route("/v1/advice/verify", post(advice::verify_advices))
        .route("/v1/policy", get(network::get_policy_summary))
        .route("/v1/policy/encoded", get(network::get_encoded_policy))
        .route("/v1/policy/versions", get(network::list_policy_versions))
        .route("/v1/members", get(network::list_members))
        .route("/v1/genesis", get(network::get_genesis))
        .route("/v1/status", get(network::get_status))
        .route("/v1/holders", get(network::count_holders))
        .route("/v1/holders/{position}", get(network::get_holders))
}

pub(crate) fn create_unknown_path_error() -> ApiError {
    ApiError::new(ProblemKind::NotFound, "no endpoint has this path")
}

/// Gives unknown paths and methods a problem document.
pub(crate) fn add_fallbacks(router: Router) -> Router {
    router.fallback(async || create_unknown_path_error()).method_not_allowed_fallback(
        async |method: Method| {
            ApiError::new(
                ProblemKind::MethodNotAllowed,
                format!("this path has no {method} method"),
            )
        },
    )
}

/// Encodes `documents` as one chunk of newline-delimited JSON.
fn encode_lines<T: Serialize>(documents: impl ExactSizeIterator<Item = T>) -> Bytes {
    const TYPICAL_LINE_BYTES: usize = 176;
    let mut chunk = Vec::with_capacity(documents.len() * TYPICAL_LINE_BYTES);
    for document in documents {
        serde_json::to_writer(&mut chunk, &document).expect("API documents serialize to JSON");
        chunk.push(b'\n');
    }
    chunk.into()
}
