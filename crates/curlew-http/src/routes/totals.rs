//! The member's own audited totals, and the comparison of statements with them.

use std::collections::{BTreeMap, BTreeSet};

use axum::Json;
use axum::extract::{Path, Request, State};
use curlew_api::{DayHeadroom, DayTotals, StatementCheck};
use curlew_rules::BalanceStatement;
use futures::future::join_all;

use super::GatewayState;
use super::days::DateResult;
use super::statements::read_statements;
use crate::error::ApiError;
use crate::gateway::Gateway;
use crate::openapi::{StatementChecks, Statements};
use crate::parsing::RecordList;
use crate::{BackendError, GatewayBackend, RecencyQuery};

/// Get the member's own totals of a day
///
/// What the member has sent to and received from each other member, as the auditors have added it
/// up. The gateway answers from memory, so no other party learns of the request.
#[utoipa::path(get, path = "/v1/days/{date}/totals", tag = "days",
    params(("date" = String, Path, format = Date, description = "The settlement date")),
    responses(
        (status = 200, description = "The totals", body = DayTotals),
        (status = 404, description = "The day is closed, and had no payments or is too old"),
        (status = 409, description = "The day's totals are not fixed yet"),
    ),
)]
pub(crate) async fn get_day_totals<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    date: DateResult,
) -> Result<Json<DayTotals>, ApiError> {
    let Path(date) = date?;
    let totals = gateway.await_backend(gateway.backend.get_totals(date)).await?;
    Ok(Json(DayTotals::new(&gateway.config.get_directory(), gateway.config.member, date, &totals)))
}

/// Get the member's exposure and headroom on an open day
///
/// What the member has sent to each other member as of the latest checkpoint, or the one before it while the gateway
/// fetches the latest, with the daily limits that hold for the day. The gateway answers from memory, so no other party learns of the request.
#[utoipa::path(get, path = "/v1/days/{date}/headroom", tag = "days",
    params(("date" = String, Path, format = Date, description = "The settlement date")),
    responses(
        (status = 200, description = "The sent totals and the headroom", body = DayHeadroom),
        (status = 404, description = "The day is closed, or outside the date window"),
    ),
)]
pub(crate) async fn get_day_headroom<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    date: DateResult,
) -> Result<Json<DayHeadroom>, ApiError> {
    let Path(date) = date?;
    gateway.open_view(RecencyQuery::Periodic).await.require_complete()?;
    let (version, policy) = gateway.await_backend(gateway.backend.get_daily_policy(date)).await?;
    let totals = gateway.await_backend(gateway.backend.get_sent_totals(date)).await?;
    let (directory, member) = (gateway.config.get_directory(), gateway.config.member);
    Ok(Json(DayHeadroom::new(&directory, member, date, &totals, version, &policy)))
}

/// Check balance statements without submitting them
///
/// Compares each statement with the member's audited totals and its previous closing balance. Nothing
/// leaves the gateway.
#[utoipa::path(post, path = "/v1/statements/check", tag = "days",
    request_body = Statements,
    responses(
        (status = 200, description = "The comparisons", body = StatementChecks),
        (status = 404, description = "A day is closed, and had no payments or is too old"),
        (status = 409, description = "A day's totals are not fixed yet"),
        (status = 422, description = "A statement is invalid"),
    ),
)]
pub(crate) async fn check_statements<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    request: Request,
) -> Result<Json<StatementChecks>, ApiError> {
    let RecordList { records: statements, is_array } = read_statements(&gateway, request).await?;
    let checks = compare_with_totals(&gateway, &statements).await;
    let mut checks = checks.into_iter().collect::<Result<Vec<_>, _>>()?;
    let results = gateway.await_backend(gateway.backend.compare_opening_balances(statements));
    for (check, filed) in checks.iter_mut().zip(results.await?) {
        check.matches_previous_closing = filed.matches_previous_closing == Some(true);
        check.differs_from_previous_closing = filed.matches_previous_closing == Some(false);
        check.replaces_statement = filed.replaces_statement;
    }
    Ok(Json(if is_array {
        StatementChecks::Many(checks)
    } else {
        StatementChecks::One(checks.remove(0))
    }))
}

/// Compares each of `statements` with the totals of its date.
pub(super) async fn compare_with_totals<B: GatewayBackend>(
    gateway: &Gateway<B>,
    statements: &[BalanceStatement],
) -> Vec<Result<StatementCheck, BackendError>> {
    let dates: BTreeSet<_> = statements.iter().map(|it| it.settlement_date).collect();
    let requests =
        dates.iter().map(|&date| gateway.await_backend(gateway.backend.get_totals(date)));
    let results = join_all(requests).await;
    let totals: BTreeMap<_, _> = dates.into_iter().zip(results).collect();
    let compare = |statement: &BalanceStatement| match &totals[&statement.settlement_date] {
        Ok(totals) => Ok(StatementCheck::new(statement, totals)),
        Err(error) => Err(error.clone()),
    };
    statements.iter().map(compare).collect()
}
