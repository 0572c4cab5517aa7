//! The verdicts of re-audits, and their certificates.

use axum::Json;
use axum::extract::{Query, State};
use curlew_api::{ProblemKind, ReauditCertificateQuery, ReauditPage, ReauditQuery, ReauditSummary};

use super::verdicts::parse_member;
use super::{GatewayState, QueryResult};
use crate::GatewayBackend;
use crate::error::ApiError;
use crate::recency::View;

/// List the re-audits and their progress
#[utoipa::path(get, path = "/v1/reaudits", tag = "re-audits",
    responses((status = 200, description = "By rule and ascending policy version", body = Vec<ReauditSummary>)),
)]
pub(crate) async fn list_reaudits<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
) -> Result<Json<Vec<ReauditSummary>>, ApiError> {
    Ok(Json(gateway.await_backend(gateway.backend.list_reaudits()).await?))
}

/// List the verdicts of a re-audit in ledger order
#[utoipa::path(get, path = "/v1/reaudits/verdicts", tag = "re-audits", params(ReauditQuery),
    responses(
        (status = 200, description = "The verdicts of consecutive positions", body = ReauditPage),
        (status = 404, description = "No such re-audit was requested"),
    ),
)]
pub(crate) async fn list_reaudit_verdicts<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<ReauditQuery>,
) -> Result<(View, Json<ReauditPage>), ApiError> {
    let Query(ReauditQuery { rule, policy_version, from, member }) = query?;
    let member = parse_member(&gateway, &member).await?;
    let page = gateway.backend.list_reaudit_verdicts(rule, policy_version, member, from);
    let detail = "no re-audit of this rule under this policy version was requested";
    let page = gateway.await_backend(page).await?;
    let page = page.ok_or_else(|| ApiError::new(ProblemKind::NotFound, detail))?;
    Ok((View::from_mark(page.incomplete), Json(page)))
}

/// Get the certificate of a re-audit verdict
///
/// `curlew verify` checks it offline against the genesis.
#[utoipa::path(get, path = "/v1/reaudits/certificate", tag = "re-audits", params(ReauditCertificateQuery),
    responses(
        (status = 200, description = "The certificate", body = Object),
        (status = 404, description = "The position has no such verdict"),
    ),
)]
pub(crate) async fn get_reaudit_certificate<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<ReauditCertificateQuery>,
) -> Result<Json<serde_json::Value>, ApiError> {
    let Query(query) = query?;
    let certificate = gateway.await_backend(gateway.backend.get_reaudit_certificate(query)).await?;
    let detail = "the position has no re-audit verdict for this rule and policy version";
    certificate.map(Json).ok_or_else(|| ApiError::new(ProblemKind::NotFound, detail))
}
