//! Submitting balance statements.

use std::collections::HashSet;
use std::sync::Arc;

use axum::extract::{Query, Request, State};
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Version};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use curlew_api::{
    MAX_STATEMENT_COUNT, PaymentState, PaymentStatus, Problem, ProblemKind, RefusalReason,
    RequestPosition, StatementQuery, StatementRecord, StatementResult, Wait,
};
use curlew_rules::{BalanceStatement, StatementPart};

use super::payments::{check_own_member, parse_wait_timeout, reject_closed_day};
use super::progress::Progress;
use super::totals::compare_with_totals;
use super::{GatewayState, QueryResult};
use crate::connection::{ConnectionPosition, read_request_time};
use crate::error::ApiError;
use crate::gateway::Gateway;
use crate::openapi::{StatementResults, Statements};
use crate::parsing::{RecordList, parse_records};
use crate::{ApiConfig, BackendError, GatewayBackend, RecencyQuery, Submission};

/// Submit balance statements
///
/// Queues every statement of the request or none, and waits until each is accepted or refused.
/// A day takes statements once its totals are fixed, which follows its cut-off.
/// Repeating a request changes nothing. Other balances are
/// a correction, which replaces the earlier ones until the day closes. Each result has the
/// comparison with the member's audited totals, which no other party sees.
#[utoipa::path(post, path = "/v1/statements", tag = "days", params(StatementQuery),
    request_body = Statements,
    responses(
        (status = 200, description = "The states when the wait or its timeout ends", body = StatementResults),
        (status = 409, description = "Other balances were submitted after `as_of`, or the body is one statement and its day is closed"),
        (status = 422, description = "A statement is invalid"),
    ),
)]
pub(crate) async fn submit_statements<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<StatementQuery>,
    Extension(connection): Extension<Arc<ConnectionPosition>>,
    request: Request,
) -> Result<Response, ApiError> {
    let version = request.version();
    let RecordList { records: statements, is_array } = read_statements(&gateway, request).await?;
    let Query(query) = query?;
    let timeout = parse_wait_timeout(query.timeout_ms)?;
    let arrival = read_request_time(gateway.backend.get_next_position());
    let position = RequestPosition::new(query.as_of, connection.earliest, arrival);
    let admit =
        || gateway.await_backend(gateway.backend.submit_statements(statements.clone(), position));
    let mut admission = admit().await;
    if let Ok((_, Submission { states, .. })) = &admission
        && needs_recency(&gateway, &statements, states, position).await?
    {
        gateway.open_view(RecencyQuery::Periodic).await.require_complete()?;
        admission = admit().await;
    }
    let (revisions, submission) = match admission {
        Err(BackendError::OutdatedStatement { .. }) if !position.is_explicit => {
            return Ok(request_new_connection(&connection, version));
        }
        result => result?,
    };
    let (states, checks) = tokio::join!(
        Progress::new(submission, Wait::Accepted, timeout).wait_for_states(),
        tokio::time::timeout(timeout, compare_with_totals(&gateway, &statements)),
    );
    let mut results: Vec<_> =
        (statements.iter().zip(revisions).zip(states.chunks(StatementPart::ALL.len())))
            .map(|((statement, revision), parts)| {
                StatementResult::new(
                    statement.currency,
                    statement.settlement_date,
                    revision,
                    parts,
                    position,
                )
            })
            .collect();
    results
        .iter_mut()
        .zip(checks.unwrap_or_default())
        .for_each(|(result, check)| result.check = check.ok());
    let mut response = if is_array {
        Json(results).into_response()
    } else {
        reject_closed_day(results[0].reason)?;
        Json(&results[0]).into_response()
    };
    if !position.is_explicit {
        // Only a new connection shows that a correction was sent after this response.
        close_connection(&connection, version, &mut response);
    }
    Ok(response)
}

/// Whether a block that the gateway lacks could change the admission of `statements`, whose parts have `states`.
async fn needs_recency<B: GatewayBackend>(
    gateway: &Gateway<B>,
    statements: &[BalanceStatement],
    states: &[PaymentState],
    position: RequestPosition,
) -> Result<bool, BackendError> {
    // An outdated calendar must refuse no statement.
    if states.iter().filter_map(|it| it.get_refusal_reason()).any(RefusalReason::is_early) {
        return Ok(true);
    }
    // `as_of` is from a complete status, and a replica admits statements only after a read barrier.
    if position.is_explicit || gateway.backend.has_replicas() {
        return Ok(false);
    }
    // Until its date is closed, an accepted revision may have been written off and need a successor.
    for (statement, parts) in statements.iter().zip(states.chunks(StatementPart::ALL.len())) {
        let date = statement.settlement_date;
        if parts.iter().all(|part| part.get_status() == PaymentStatus::Accepted)
            && !gateway.await_backend(gateway.backend.is_day_closed(date)).await?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Ends `connection` after `response`.
fn close_connection(connection: &ConnectionPosition, version: Version, response: &mut Response) {
    let _ = connection.close_signal.set(());
    if version < Version::HTTP_2 {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
}

/// Answers a request without `as_of` that may be older than the current revision. A client that still waits
/// retries on a new connection, and nobody retries an abandoned request.
fn request_new_connection(connection: &ConnectionPosition, version: Version) -> Response {
    let detail = "other balances may have been submitted since this connection opened, or are still \
                  queued; send the request again";
    let mut response = ApiError::from(BackendError::Unavailable(detail.into())).into_response();
    close_connection(connection, version, &mut response);
    response
}

/// Reads and validates the body of `request`.
pub(super) async fn read_statements<B>(
    gateway: &Gateway<B>,
    request: Request,
) -> Result<RecordList<BalanceStatement>, ApiError> {
    let body = gateway.body_reader.read_json(request).await?;
    let RecordList { records, is_array } =
        parse_records(&body.text, "statement", MAX_STATEMENT_COUNT)?;
    Ok(RecordList { records: validate_statements(&gateway.config, &records)?, is_array })
}

fn validate_statements(
    config: &ApiConfig,
    records: &[StatementRecord],
) -> Result<Vec<BalanceStatement>, ApiError> {
    let mut subjects = HashSet::new();
    let validate_record = |(index, record): (usize, &StatementRecord)| {
        let build_error = |field, detail: String| {
            Problem::new(ProblemKind::InvalidStatement, detail).with_index(index).with_field(field)
        };
        let statement = (record.to_statement(&config.get_directory()))
            .map_err(|error| build_error(error.field(), error.to_string()))?;
        check_own_member(config, statement.member)
            .map_err(|detail| build_error("member", detail))?;
        if !subjects.insert((statement.currency, statement.settlement_date)) {
            let detail = "currency: the request has two statements for this currency and date";
            return Err(build_error("currency", detail.into()).into());
        }
        Ok(statement)
    };
    records.iter().enumerate().map(validate_record).collect()
}
