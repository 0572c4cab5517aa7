//! The verdicts of the daily rules, and their certificates.

use axum::Json;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Query, State};
use curlew_api::{
    DailyCertificateQuery, DayQuery, DayReport, ExposurePage, ExposureQuery, ProblemKind,
};
use curlew_rules::SettlementDate;

use super::verdicts::{parse_member, resolve_member};
use super::{GatewayState, QueryResult};
use crate::GatewayBackend;
use crate::error::ApiError;
use crate::recency::View;

pub(super) type DateResult = Result<Path<SettlementDate>, PathRejection>;

/// Get the report of a day
///
/// Has the final verdicts of a closed day, and the latest intraday ones of any other.
#[utoipa::path(get, path = "/v1/days/{date}", tag = "days",
    params(("date" = String, Path, format = Date, description = "The settlement date"), DayQuery),
    responses((status = 200, description = "The report", body = DayReport)),
)]
pub(crate) async fn get_day_report<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    date: DateResult,
    query: QueryResult<DayQuery>,
) -> Result<Json<DayReport>, ApiError> {
    let (Path(date), Query(query)) = (date?, query?);
    let member = parse_member(&gateway, &query.member).await?;
    Ok(Json(gateway.await_backend(gateway.backend.get_day_report(date, member)).await?))
}

/// List the intraday exposure verdicts of a day
#[utoipa::path(get, path = "/v1/days/{date}/exposure", tag = "days",
    params(("date" = String, Path, format = Date, description = "The settlement date"), ExposureQuery),
    responses((status = 200, description = "The verdicts of consecutive checkpoints", body = ExposurePage)),
)]
pub(crate) async fn list_exposure_verdicts<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    date: DateResult,
    query: QueryResult<ExposureQuery>,
) -> Result<(View, Json<ExposurePage>), ApiError> {
    let (Path(date), Query(query)) = (date?, query?);
    let member = parse_member(&gateway, &query.member).await?;
    let page = gateway.backend.list_exposure_verdicts(date, member, query.from);
    let page = gateway.await_backend(page).await?;
    Ok((View::from_mark(page.incomplete), Json(page)))
}

/// Get the certificate of a daily verdict
///
/// `curlew verify` checks it offline against the genesis.
#[utoipa::path(get, path = "/v1/days/{date}/certificate", tag = "days",
    params(("date" = String, Path, format = Date, description = "The settlement date"), DailyCertificateQuery),
    responses(
        (status = 200, description = "The certificate", body = Object),
        (status = 404, description = "The member has no such verdict"),
    ),
)]
pub(crate) async fn get_daily_certificate<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    date: DateResult,
    query: QueryResult<DailyCertificateQuery>,
) -> Result<Json<serde_json::Value>, ApiError> {
    let (Path(date), Query(query)) = (date?, query?);
    let account = (resolve_member(&gateway, &query.member).await?, query.currency);
    let certificate = gateway.backend.get_daily_certificate(date, account, query.checkpoint);
    let detail = "the member has no such verdict in this currency on this date";
    let certificate = gateway.await_backend(certificate).await?;
    certificate.map(Json).ok_or_else(|| ApiError::new(ProblemKind::NotFound, detail))
}
