//! The policy, membership and state of the network.
//!
//! Clients read these before requests that must stay hidden, so they wait for the periodic query.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Query, State};
use axum::response::IntoResponse;
use curlew_api::{
    HolderCounts, HolderQuery, MemberList, MemberQuery, POLICY_VERSION_HEADER, PolicySummary,
    PolicyVersion, Status, TransactionHolders,
};

use super::{GatewayState, QueryResult};
use crate::error::ApiError;
use crate::openapi::EncodedPolicy;
use crate::recency::View;
use crate::{GatewayBackend, RecencyQuery, RequestWork};

/// Get a summary of the policy in force
#[utoipa::path(get, path = "/v1/policy", tag = "network",
    responses((status = 200, description = "The summary", body = PolicySummary)))]
pub(crate) async fn get_policy_summary<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
) -> Result<Json<PolicySummary>, ApiError> {
    gateway.open_view(RecencyQuery::Periodic).await.require_complete()?;
    let (version, policy) = gateway.backend.get_policy()?;
    Ok(Json(PolicySummary::new(version, &policy)))
}

/// Download the policy in force
#[utoipa::path(get, path = "/v1/policy/encoded", tag = "network", responses((
    status = 200, description = "The binary encoding that `curlew_rules::Policy::decode` reads",
    content_type = "application/octet-stream", body = EncodedPolicy,
    headers(("curlew-policy-version" = u64, description = "The version of the policy")),
)))]
pub(crate) async fn get_encoded_policy<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
) -> Result<impl IntoResponse, ApiError> {
    gateway.open_view(RecencyQuery::Periodic).await.require_complete()?;
    let (version, policy) = gateway.backend.get_policy()?;
    let encoding = RequestWork::default().run_step(move || policy.encode()).await?;
    Ok(([(POLICY_VERSION_HEADER, version)], encoding))
}

/// List the versions of the policy
#[utoipa::path(get, path = "/v1/policy/versions", tag = "network",
    responses((status = 200, description = "Every version, oldest first", body = Vec<PolicyVersion>)))]
pub(crate) async fn list_policy_versions<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
) -> Result<Json<Vec<PolicyVersion>>, ApiError> {
    Ok(Json(gateway.await_backend(gateway.backend.list_policy_versions()).await?))
}

/// List the members
#[utoipa::path(get, path = "/v1/members", tag = "network", params(MemberQuery),
    responses((status = 200, description = "The member names", body = MemberList)))]
pub(crate) async fn list_members<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<MemberQuery>,
) -> Result<(View, Json<MemberList>), ApiError> {
    let Query(MemberQuery { allow_incomplete }) = query?;
    let view = gateway.open_view(RecencyQuery::Periodic).await;
    if !allow_incomplete {
        view.require_complete()?;
    }
    let members = gateway.config.get_directory().names().to_vec();
    let list = MemberList { members, incomplete: view.is_incomplete() };
    Ok((view, Json(list)))
}

/// Get the genesis document
#[utoipa::path(get, path = "/v1/genesis", tag = "network", responses(
    (status = 200, description = "The document that certificates verify against", body = Object),
))]
pub(crate) async fn get_genesis<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
) -> Json<serde_json::Value> {
    Json(gateway.backend.get_genesis())
}

/// Get the gateway's view of the network
#[utoipa::path(get, path = "/v1/status", tag = "network",
    responses((status = 200, description = "The status", body = Status)))]
pub(crate) async fn get_status<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
) -> Result<(View, Json<Status>), ApiError> {
    let view = gateway.open_view(RecencyQuery::Periodic).await;
    let mut status = gateway.await_backend(gateway.backend.get_status()).await?;
    status.incomplete = view.is_incomplete();
    Ok((view, Json(status)))
}

/// Count transactions by their number of live holders
#[utoipa::path(get, path = "/v1/holders", tag = "network", params(HolderQuery),
    responses((status = 200, description = "The counts", body = HolderCounts)))]
pub(crate) async fn count_holders<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<HolderQuery>,
) -> Result<Json<HolderCounts>, ApiError> {
    let Query(HolderQuery { unavailable_auditors }) = query?;
    let names = unavailable_auditors.iter().flat_map(|list| list.split(',')).map(str::trim);
    let names = names.filter(|name| !name.is_empty()).map(str::to_owned).collect();
    let counts = gateway.await_backend(gateway.backend.count_holders(names)).await?;
    Ok(Json(HolderCounts { transactions_by_live_holder_count: counts }))
}

/// Get the holders of a transaction
#[utoipa::path(get, path = "/v1/holders/{position}", tag = "network",
    params(("position" = u64, Path, description = "The ledger position of the transaction")),
    responses(
        (status = 200, description = "The holders", body = TransactionHolders),
        (status = 404, description = "No retained transaction with final holders has the position"),
    ),
)]
pub(crate) async fn get_holders<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    position: Result<Path<u64>, PathRejection>,
) -> Result<Json<TransactionHolders>, ApiError> {
    let Path(position) = position?;
    Ok(Json(gateway.await_backend(gateway.backend.get_holders(position)).await?))
}
