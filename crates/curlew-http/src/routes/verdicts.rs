//! Pages, streams and certificates of verdicts.

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Query, State};
use axum::response::{IntoResponse, Response};
use curlew_api::{
    ListingFilter, MAX_PAGE_LENGTH, Problem, ProblemKind, Transaction, VerdictEvent, VerdictPage,
    VerdictQuery, VerdictStreamQuery,
};
use curlew_rules::{MemberDirectory, MemberId};
use futures::{StreamExt, TryStreamExt};

use super::verdict_stream::Follower;
use super::{GatewayState, QueryResult, encode_lines};
use crate::error::ApiError;
use crate::gateway::Gateway;
use crate::quota::attach_permit;
use crate::recency::View;
use crate::{BackendError, GatewayBackend, ListedTransaction, RecencyQuery};

const DEFAULT_PAGE_LENGTH: usize = 1000;

/// The most backend pages that one request searches for the transactions of a filter.
const MAX_SCANNED_PAGE_COUNT: usize = 16;

/// List verdicts
///
/// Lists the accepted transactions of all members in ledger order, pending ones included. A page
/// can be short or empty before the end of the listing, at which `next` equals `from`.
#[utoipa::path(get, path = "/v1/verdicts", tag = "verdicts", params(VerdictQuery),
    responses((status = 200, description = "One page", body = VerdictPage)))]
pub(crate) async fn list_verdicts<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<VerdictQuery>,
) -> Result<(View, Json<VerdictPage>), ApiError> {
    let Query(query) = query?;
    let filter = query.to_filter(parse_member(&gateway, &query.member).await?);
    let limit = parse_page_length(&query)?;
    let mut view = gateway.open_view(RecencyQuery::Immediate).await;
    let (mut transactions, mut next) = (Vec::new(), query.from);
    for _ in 0..MAX_SCANNED_PAGE_COUNT {
        let page = match gateway.read_page(&view, next, limit - transactions.len(), filter).await {
            Err(BackendError::Unavailable(_)) if next > query.from => break,
            result => result?,
        };
        let is_last = page.next <= next;
        next = next.max(page.next);
        transactions.extend(page.transactions);
        if is_last || transactions.len() >= limit {
            break;
        }
    }
    if transactions.iter().any(|listed| listed.is_verdict_unknown) {
        view.mark_incomplete(BackendError::VerdictUnavailable);
    }
    let directory = &gateway.config.get_directory();
    let transactions = transactions.iter().map(|entry| describe_transaction(directory, entry));
    Ok((view, Json(VerdictPage { transactions: transactions.collect(), next })))
}

/// Stream verdicts
///
/// Sends every accepted transaction in ledger order, one event a line, and does not end. A
/// transaction that is sent as pending is sent again with its verdicts. An event without a
/// transaction is sent at least every 5 s while there is no other. A transaction has the re-audit
/// verdicts that exist when it is sent, and `reaudit_verdict_count` announces later ones.
#[utoipa::path(get, path = "/v1/verdicts/stream", tag = "verdicts", params(VerdictStreamQuery),
    responses((
        status = 200, description = "The events", body = VerdictEvent,
        content_type = "application/x-ndjson",
    )),
)]
pub(crate) async fn stream_verdicts<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<VerdictStreamQuery>,
) -> Result<Response, ApiError> {
    let Query(query) = query?;
    let member = parse_member(&gateway, &query.member).await?;
    let filter = ListingFilter { member, ..ListingFilter::default() };
    let permit = gateway.verdict_streams.reserve_units(1)?;
    let view = gateway.open_view(RecencyQuery::Immediate).await;
    // A backend that cannot list fails here, while the status code can still report it.
    gateway.read_page(&view, query.from, 1, ListingFilter::default()).await?;
    let drain_signal = gateway.drain_signal.clone();
    let batches = (Follower::new(gateway, view.clone(), query.from, filter).into_stream())
        .take_until(async move { *drain_signal.wait().await });
    let chunks = batches.map_ok(|events| encode_lines(events.into_iter()));
    let response = (view, super::STREAM_HEADERS, Body::from_stream(chunks)).into_response();
    Ok(attach_permit(response, permit))
}

/// Get a verdict certificate
///
/// While the ledger is stalled, the sender's gateway serves a certificate whose
/// `claims.provisional` is true. It lacks the ledger's record of the verdict; request it again later.
#[utoipa::path(get, path = "/v1/certificates/{position}", tag = "verdicts",
    params(("position" = u64, Path, description = "The ledger position of the transaction")),
    responses(
        (status = 200, description = "The certificate that `curlew verify` checks", body = Object),
        (status = 404, description = "No accepted transaction has the position"),
        (status = 409, description = "The verdict is pending"),
    ),
)]
pub(crate) async fn get_certificate<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    position: Result<Path<u64>, PathRejection>,
) -> Result<(View, Json<serde_json::Value>), ApiError> {
    let Path(position) = position?;
    match gateway.await_backend(gateway.backend.get_certificate(position)).await {
        Err(BackendError::NotFound) => {
            let detail = format!("no accepted transaction has position {position}");
            Err(ApiError::new(ProblemKind::NotFound, detail))
        }
        result => {
            let (certificate, is_incomplete) = result?;
            Ok((View::from_mark(is_incomplete), Json(certificate)))
        }
    }
}

pub(crate) fn parse_page_length(query: &VerdictQuery) -> Result<usize, ApiError> {
    let limit = query.limit.unwrap_or(DEFAULT_PAGE_LENGTH);
    if !(1..=MAX_PAGE_LENGTH).contains(&limit) {
        let detail = format!("limit is {limit}, expected 1..={MAX_PAGE_LENGTH}");
        return Err(Problem::new(ProblemKind::MalformedRequest, detail).with_field("limit").into());
    }
    Ok(limit)
}

/// Like [`resolve_member`], for an optional parameter.
pub(super) async fn parse_member<B: GatewayBackend>(
    gateway: &Gateway<B>,
    name: &Option<String>,
) -> Result<Option<MemberId>, ApiError> {
    let Some(name) = name else { return Ok(None) };
    resolve_member(gateway, name).await.map(Some)
}

/// Returns the member that the query parameter `member` names.
pub(super) async fn resolve_member<B: GatewayBackend>(
    gateway: &Gateway<B>,
    name: &str,
) -> Result<MemberId, ApiError> {
    gateway.wait_for_members(&[name]).await?;
    let problem =
        Problem::new(ProblemKind::MalformedRequest, "member: is not a member of the network");
    gateway.config.get_directory().get_id(name).ok_or_else(|| problem.with_field("member").into())
}

pub(super) fn describe_transaction(
    directory: &MemberDirectory,
    entry: &ListedTransaction,
) -> Transaction {
    entry.to_transaction(directory.get_name(entry.member).expect("only members submit").to_owned())
}
