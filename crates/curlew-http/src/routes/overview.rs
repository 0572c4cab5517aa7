//! The data of the web page, and the tokens that read it.

use axum::Json;
use axum::extract::{Query, State};
use curlew_api::{
    MAX_VIEWER_TOKEN_SECONDS, Overview, OverviewQuery, Problem, ProblemKind, ViewerToken,
    ViewerTokenQuery,
};

use super::{GatewayState, QueryResult};
use crate::error::ApiError;
use crate::recency::View;
use crate::viewer_token::get_unix_ms;
use crate::{GatewayBackend, RecencyQuery};

/// Get an overview of the network
///
/// Returns what the web page shows. The cost does not depend on the number of stored transactions.
#[utoipa::path(get, path = "/v1/overview", tag = "network", params(OverviewQuery),
    responses((status = 200, description = "The overview", body = Overview)))]
pub(crate) async fn get_overview<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<OverviewQuery>,
) -> Result<(View, Json<Overview>), ApiError> {
    let Query(OverviewQuery { range }) = query?;
    let view = gateway.open_view(RecencyQuery::Immediate).await;
    let mut overview = gateway.await_backend(gateway.backend.get_overview(range)).await?;
    overview.status.incomplete = view.is_incomplete();
    overview.is_current &= !view.is_incomplete();
    Ok((view, Json(overview)))
}

/// Create a read-only token for the web page
///
/// The token is accepted by `GET` of `/v1/overview`, `/v1/payments`, `/v1/verdicts` and
/// `/v1/certificates/{position}`. Any change of the gateway's `token_digests` revokes it.
#[utoipa::path(post, path = "/v1/viewer-tokens", tag = "network", params(ViewerTokenQuery),
    responses((status = 200, description = "The token", body = ViewerToken)))]
pub(crate) async fn create_viewer_token<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<ViewerTokenQuery>,
) -> Result<Json<ViewerToken>, ApiError> {
    let Query(ViewerTokenQuery { valid_seconds }) = query?;
    if !(1..=MAX_VIEWER_TOKEN_SECONDS).contains(&valid_seconds) {
        let detail =
            format!("valid_seconds is {valid_seconds}, expected 1..={MAX_VIEWER_TOKEN_SECONDS}");
        let problem = Problem::new(ProblemKind::MalformedRequest, detail);
        return Err(problem.with_field("valid_seconds").into());
    }
    let (now_unix_ms, credentials) = (get_unix_ms(), gateway.credentials.get_current());
    let expiry_unix_seconds = now_unix_ms / 1000 + valid_seconds;
    Ok(Json(ViewerToken {
        token: credentials.viewer_key.issue_token(now_unix_ms, expiry_unix_seconds),
        expiry_unix_seconds,
        loopback_address: gateway.web_address.get().map(ToString::to_string),
    }))
}
