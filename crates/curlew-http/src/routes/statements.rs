//! Submitting balance statements.

use std::collections::HashSet;

use axum::Json;
use axum::extract::{Query, Request, State};
use axum::response::{IntoResponse, Response};
use curlew_api::{
    MAX_STATEMENT_COUNT, Problem, ProblemKind, RefusalReason, StatementQuery, StatementRecord,
    StatementResult, Wait,
};
use curlew_rules::{BalanceStatement, StatementPart};

use super::admission::check_own_member;
use super::payments::{parse_wait_timeout, reject_closed_day};
use super::progress::Progress;
use super::totals::compare_with_totals;
use super::{GatewayState, QueryResult};
use crate::error::ApiError;
use crate::gateway::Gateway;
use crate::openapi::{StatementResults, Statements};
use crate::parsing::{RecordList, parse_records};
use crate::{ApiConfig, GatewayBackend, RecencyQuery};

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
    request: Request,
) -> Result<Response, ApiError> {
    let RecordList { records: statements, is_array } = read_statements(&gateway, request).await?;
    let Query(query) = query?;
    let timeout = parse_wait_timeout(query.timeout_ms)?;
    let as_of = query.as_of.ok_or_else(|| {
        let detail = "as_of is missing: read next_position from a GET /v1/status that is not \
                      incomplete, send it as ?as_of=, and keep that value when you repeat this request";
        Problem::new(ProblemKind::MalformedRequest, detail).with_field("as_of")
    })?;
    let admit =
        || gateway.await_backend(gateway.backend.submit_statements(statements.clone(), as_of));
    let (mut revisions, mut submission) = admit().await?;
    // An outdated calendar must refuse no statement.
    if submission
        .states
        .iter()
        .filter_map(|it| it.get_refusal_reason())
        .any(RefusalReason::is_early)
    {
        gateway.open_view(RecencyQuery::Periodic).await.require_complete()?;
        (revisions, submission) = admit().await?;
    }
    let (states, checks) = tokio::join!(
        Progress::new(submission, Wait::Accepted, timeout).wait_for_states(),
        tokio::time::timeout(timeout, compare_with_totals(&gateway, &statements)),
    );
    let mut results: Vec<_> =
        (statements.iter().zip(revisions).zip(states.chunks(StatementPart::ALL.len())))
            .map(|((statement, revision), parts)| {
                StatementResult::new(statement.currency, statement.settlement_date, revision, parts)
            })
            .collect();
    results
        .iter_mut()
        .zip(checks.unwrap_or_default())
        .for_each(|(result, check)| result.check = check.ok());
    if is_array {
        return Ok(Json(results).into_response());
    }
    reject_closed_day(results[0].reason)?;
    Ok(Json(&results[0]).into_response())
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
