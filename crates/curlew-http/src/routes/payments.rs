//! Submitting and looking up payments.

use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::{Query, Request, State};
use axum::http::header::ACCEPT;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use curlew_api::{
    ItemOutcome, LatestReaudits, MAX_WAIT, NDJSON, NEXT_POSITION_HEADER, PaymentLookup,
    PaymentQuery, PaymentResult, PaymentSelector, PaymentState, PaymentUpdate, Problem,
    ProblemKind, RefusalReason, SanctionsMatch, SubmitQuery, Wait,
};

use super::admission::{Admission, admit_payments};
use super::progress::Progress;
use super::selectors::{compare_records, read_selectors, restore_selectors};
use super::{GatewayState, QueryResult};
use crate::body::is_media_type;
use crate::error::{ApiError, describe_outcomes};
use crate::gateway::Gateway;
use crate::openapi::{Messages, PaymentLookups, PaymentResults, Payments};
use crate::recency::View;
use crate::{BackendError, GatewayBackend, RecencyQuery};

const DEFAULT_WAIT: Duration = Duration::from_secs(60);

/// Submit payments
///
/// Each item of an array has its own result. One that is malformed, invalid or a conflict is `refused`
/// with a `problem`, and makes the status 207. Submitting a `payment_id` again with the same
/// content returns the same payment, also if it is refused: a new attempt needs `as_of`.
/// ISO 20022 messages count as the array of their transactions.
/// With `Accept: application/x-ndjson`, the response has a line for
/// each state after `pending`, sent as it is reached; with `wait=none` it has every current state.
#[utoipa::path(post, path = "/v1/payments", tag = "payments", params(SubmitQuery),
    request_body(content((Payments = "application/json"), (Messages = "application/xml"))),
    responses(
        (status = 200, description = "The states when the wait or its timeout ends", content(
            (PaymentResults = "application/json"),
            (PaymentUpdate = "application/x-ndjson"),
        )),
        (status = 207, description = "The same, for an array of which at least one item has a `problem`", content(
            (PaymentResults = "application/json"),
            (PaymentUpdate = "application/x-ndjson"),
        )),
        (status = 409, description = "The body is one payment, and its `payment_id` has other content or its day is closed"),
        (status = 422, description = "The body is one payment, and that is invalid"),
    ),
)]
pub(crate) async fn submit_payments<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<SubmitQuery>,
    request: Request,
) -> Result<Response, ApiError> {
    if let Some(excess) = gateway.backend.get_excess_delay().filter(|it| !it.is_zero()) {
        gateway.body_reader.discard_body(request);
        return Ok(gateway.retry_schedule.reject_request(excess));
    }
    let is_streamed = accepts_stream(request.headers());
    // The body is read first, because a response that precedes it resets the client's upload.
    let body = gateway.body_reader.read_payments(request).await?;
    let Query(query) = query?;
    let timeout = parse_wait_timeout(query.timeout_ms)?;
    let admission = admit_payments(&gateway, body, query, is_streamed).await;
    // Other requests can fill the queue while this one is parsed.
    if admission.as_ref().is_err_and(ApiError::is_overload)
        && let Some(excess) = gateway.backend.get_excess_delay()
    {
        return Ok(gateway.retry_schedule.reject_request(excess));
    }
    let Admission { submission, mut rejections, matches, payment_ids, is_array, is_incomplete } =
        admission?;
    if !is_array && let Some((_, error)) = rejections.pop_first() {
        return Err(error);
    }
    // A program that checks only for 200 must not take a rejected item for a queued one.
    let status_code = if rejections.is_empty() { StatusCode::OK } else { StatusCode::MULTI_STATUS };
    let mut headers = HeaderMap::new();
    let mut reasons = submission.states.iter().filter_map(|state| state.get_refusal_reason());
    if reasons.any(|reason| !reason.is_rejection()) {
        let status = gateway.await_backend(gateway.backend.get_status()).await?;
        headers.insert(NEXT_POSITION_HEADER, status.next_position.into());
    }
    let progress = Progress::new(submission, query.wait, timeout);
    // Only `Wait::None` has proved that this process was not replaced before the admission.
    let create_view = |states: &[PaymentState]| {
        let is_unproven = query.wait != Wait::None && gateway.backend.has_replicas();
        View::from_mark(is_incomplete || is_unproven && states.contains(&PaymentState::Pending))
    };
    if is_streamed {
        let stream = progress.wait_for_stream(rejections, matches).await;
        let view = create_view(stream.get_states());
        return Ok(
            (status_code, headers, view, super::STREAM_HEADERS, Body::new(stream)).into_response()
        );
    }
    let marked_indices = progress.get_marked_indices().clone();
    let states = progress.wait_for_states().await;
    let headers = (headers, create_view(&states));
    let describe = |(index, (payment_id, state))| {
        let problem = rejections.remove(&index).map(|it| it.into_item_problem(index));
        PaymentResult {
            payment_id,
            state,
            problem,
            sanctions_match: matches.select_mark(index, state),
            earlier_release: marked_indices.contains(&index),
        }
    };
    let results = Vec::from_iter(payment_ids.into_iter().zip(states).enumerate().map(describe));
    if is_array {
        return Ok((status_code, headers, Json(results)).into_response());
    }
    reject_closed_day(results[0].state.get_refusal_reason())?;
    if let PaymentState::VerdictUnknown { .. } = results[0].state {
        return Err(BackendError::VerdictUnavailable.into());
    }
    Ok((headers, Json(&results[0])).into_response())
}

/// Get the state of a payment
///
/// `verdicts` are those of the first audit, and `reaudits` has those of the latest re-audits.
#[utoipa::path(get, path = "/v1/payments", tag = "payments", params(PaymentQuery), responses(
    (status = 200, description = "The current state", body = PaymentLookup),
    (status = 404, description = "The payment is unknown; submit it again"),
))]
pub(crate) async fn get_payment<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<PaymentQuery>,
) -> Result<(View, Json<PaymentLookup>), ApiError> {
    let Query(PaymentQuery { payment_id }) = query?;
    let (view, mut results) =
        find_payments(&gateway, vec![payment_id], RecencyQuery::Immediate).await?;
    Ok((view, Json(results.remove(0)?)))
}

/// Get the states of many payments
#[utoipa::path(post, path = "/v1/payments/lookup", tag = "payments",
    request_body(content = Vec<PaymentSelector>, description = "Up to 4,096 payment ids or payments"),
    responses((status = 200, description = "One outcome for each item", body = PaymentLookups)),
)]
pub(crate) async fn look_up_payments<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    request: Request,
) -> Result<(View, Json<Vec<ItemOutcome<PaymentLookup>>>), ApiError> {
    let (mut items, _permit) = read_selectors(&gateway, request).await?;
    restore_selectors(&gateway, &mut items).await?;
    let payment_ids = items.iter().flatten().map(|it| it.get_payment_id().to_owned()).collect();
    // A client looks up the invalid rows of a submission, which must stay hidden.
    let (view, lookups) = find_payments(&gateway, payment_ids, RecencyQuery::Periodic).await?;
    let (mut lookups, mut records, mut indices) = (lookups.into_iter(), Vec::new(), Vec::new());
    let mut results = Vec::from_iter(items.into_iter().enumerate().map(|(index, item)| {
        let (selector, lookup) = (item?, lookups.next().expect("each id has one"));
        if let PaymentSelector::Content(record) = selector
            && lookup.as_ref().err().is_none_or(ApiError::is_verdict_unavailable)
        {
            records.push(*record);
            indices.push(index);
        }
        lookup
    }));
    for (index, comparison) in indices.into_iter().zip(compare_records(&gateway, records).await?) {
        match comparison {
            Ok(true) => {}
            Ok(false) => results[index] = Err(create_absence_error(&view)),
            Err(error) => results[index] = Err(error),
        }
    }
    Ok((view, Json(describe_outcomes(results))))
}

fn create_absence_error(view: &View) -> ApiError {
    match view.require_complete() {
        Ok(()) => ApiError::new(ProblemKind::NotFound, "no known payment has this payment_id"),
        Err(error) => error.into(),
    }
}

async fn find_payments<B: GatewayBackend>(
    gateway: &Gateway<B>,
    payment_ids: Vec<String>,
    query: RecencyQuery,
) -> Result<(View, Vec<Result<PaymentLookup, ApiError>>), ApiError> {
    let mut view = gateway.open_view(query).await;
    let results = gateway.await_backend(gateway.backend.get_payments(&payment_ids)).await?;
    let mut errors = results.iter().filter_map(|result| result.as_ref().err());
    let gap = errors
        .find(|it| matches!(it, BackendError::Unavailable(_) | BackendError::VerdictUnavailable))
        .cloned();
    let describe = |(payment_id, result)| match result {
        Ok((state, reaudits)) => {
            let reaudits = LatestReaudits { incomplete: view.is_incomplete(), ..reaudits };
            let sanctions_match =
                SanctionsMatch::select_mark(PaymentState::get_outcome(state), || None);
            Ok(PaymentLookup {
                result: PaymentResult {
                    payment_id,
                    state,
                    sanctions_match,
                    problem: None,
                    earlier_release: false,
                },
                reaudits,
            })
        }
        Err(BackendError::NotFound) => Err(create_absence_error(&view)),
        Err(error) => Err(error.into()),
    };
    let results = payment_ids.into_iter().zip(results).map(describe).collect();
    // Another of the member's processes may have the missing result.
    if let Some(cause) = gap {
        view.mark_incomplete(cause);
    }
    Ok((view, results))
}

pub(super) fn parse_wait_timeout(timeout_ms: Option<u64>) -> Result<Duration, ApiError> {
    let timeout = timeout_ms.map_or(DEFAULT_WAIT, Duration::from_millis);
    if timeout > MAX_WAIT {
        let (actual, maximum) = (timeout.as_millis(), MAX_WAIT.as_millis());
        let detail = format!("timeout_ms is {actual}, expected at most {maximum}");
        return Err(Problem::new(ProblemKind::MalformedRequest, detail)
            .with_field("timeout_ms")
            .into());
    }
    Ok(timeout)
}

/// Turns the refusal of a request's only record for a closed day into an error. In an array it is
/// a state, so that one late record does not hold up the others.
pub(super) fn reject_closed_day(reason: Option<RefusalReason>) -> Result<(), ApiError> {
    let detail = match reason {
        Some(RefusalReason::DayClosed) => {
            "settlement_date: the day is closed and takes no further payment or statement"
        }
        Some(RefusalReason::DayCutOff) => {
            "settlement_date: the day is cut off and takes no further payment"
        }
        _ => return Ok(()),
    };
    Err(Problem::new(ProblemKind::DayClosed, detail).with_field("settlement_date").into())
}

fn accepts_stream(headers: &HeaderMap) -> bool {
    (headers.get_all(ACCEPT).iter())
        .flat_map(|value| value.to_str().unwrap_or("").split(','))
        .any(|media_range| is_media_type(media_range, NDJSON))
}
