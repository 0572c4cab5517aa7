//! Submitting and looking up payments.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::{Query, Request, State};
use axum::http::HeaderMap;
use axum::http::header::ACCEPT;
use axum::response::{IntoResponse, Response};
use curlew_api::{
    ItemOutcome, LatestReaudits, MAX_WAIT, NDJSON, NEXT_POSITION_HEADER, PaymentLookup,
    PaymentQuery, PaymentRecord, PaymentResult, PaymentState, PaymentUpdate, Problem, ProblemKind,
    RefusalReason, SubmitQuery, Wait,
};
use curlew_rules::{MemberId, PaymentError, PaymentFault, Policy};
use tokio::sync::mpsc;

use super::progress::Progress;
use super::{GatewayState, QueryResult};
use crate::body::{JsonBody, is_media_type};
use crate::error::{ApiError, describe_outcomes};
use crate::gateway::Gateway;
use crate::openapi::{PaymentLookups, PaymentResults, Payments};
use crate::parsing::{RecordList, parse_independent_records, parse_payments};
use crate::recency::View;
use crate::{ApiConfig, BackendError, GatewayBackend, NewPayment, RecencyQuery, Submission};

const DEFAULT_WAIT: Duration = Duration::from_secs(60);

/// A larger body takes half a millisecond to validate, which would delay the runtime's other tasks.
const MAX_INLINE_BODY_BYTES: usize = 32 << 10;

/// Submit payments
///
/// Queues every payment of the request or none. Submitting a `payment_id` again with the same
/// content returns the same payment, also if it is refused: a new attempt needs `as_of`.
/// With `Accept: application/x-ndjson`, the response has a line for
/// each state after `pending`, sent as it is reached; with `wait=none` it has every current state.
#[utoipa::path(post, path = "/v1/payments", tag = "payments", params(SubmitQuery),
    request_body = Payments,
    responses(
        (status = 200, description = "The states when the wait or its timeout ends", content(
            (PaymentResults = "application/json"),
            (PaymentUpdate = "application/x-ndjson"),
        )),
        (status = 409, description = "A `payment_id` was submitted with other content, or the body is one payment and its day is closed"),
        (status = 422, description = "A payment is invalid"),
    ),
)]
pub(crate) async fn submit_payments<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<SubmitQuery>,
    request: Request,
) -> Result<Response, ApiError> {
    let is_streamed = accepts_stream(request.headers());
    // The body is read first, because a response that precedes it resets the client's upload.
    let body = gateway.body_reader.read_json(request).await?;
    let Query(query) = query?;
    let timeout = parse_wait_timeout(query.timeout_ms)?;
    let body = Arc::new(body);
    let admit = || admit_payments(&gateway, body.clone(), query, is_streamed);
    let Admission { submission, payment_ids, is_array } = match admit().await {
        // An outdated roster or policy must reject no payment.
        Err(error) if error.depends_on_ledger() => {
            gateway.open_view(RecencyQuery::Periodic).await.require_complete()?;
            admit().await?
        }
        result => result?,
    };
    drop(body);
    let mut headers = HeaderMap::new();
    if submission.states.iter().any(|state| state.get_refusal_reason().is_some()) {
        let status = gateway.await_backend(gateway.backend.get_status()).await?;
        headers.insert(NEXT_POSITION_HEADER, status.next_position.into());
    }
    let progress = Progress::new(submission, query.wait, timeout);
    // Only `Wait::None` has proved that this process was not replaced before the admission.
    let create_view = |states: &[PaymentState]| {
        let is_unproven = query.wait != Wait::None && gateway.backend.has_replicas();
        View::from_mark(is_unproven && states.contains(&PaymentState::Pending))
    };
    let Some(payment_ids) = payment_ids else {
        let stream = progress.wait_for_stream().await;
        let view = create_view(stream.get_states());
        return Ok((headers, view, super::STREAM_HEADERS, Body::new(stream)).into_response());
    };
    let marked_indices = progress.get_marked_indices().clone();
    let states = progress.wait_for_states().await;
    let headers = (headers, create_view(&states));
    let results: Vec<_> = (payment_ids.into_iter().zip(states).enumerate())
        .map(|(index, (payment_id, state))| PaymentResult {
            payment_id,
            state,
            earlier_release: marked_indices.contains(&index),
        })
        .collect();
    if is_array {
        return Ok((headers, Json(results)).into_response());
    }
    reject_closed_day(results[0].state.get_refusal_reason())?;
    if let PaymentState::VerdictUnknown { .. } = results[0].state {
        return Err(BackendError::VerdictUnavailable.into());
    }
    Ok((headers, Json(&results[0])).into_response())
}

/// Whether `result` rests only on acceptances, so that a gateway that is not ready may serve it.
fn is_final(result: &Result<Submission, BackendError>) -> bool {
    match result {
        Ok(Submission { states, .. }) => {
            !states.is_empty() && states.iter().all(|state| state.get_position().is_some())
        }
        Err(error) => matches!(error, BackendError::Conflict { .. }),
    }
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
    let (view, mut results) = find_payments(&gateway, vec![payment_id]).await?;
    Ok((view, Json(results.remove(0)?)))
}

/// Get the states of many payments
#[utoipa::path(post, path = "/v1/payments/lookup", tag = "payments",
    request_body(content = Vec<String>, description = "Up to 4,096 payment ids"),
    responses((status = 200, description = "One outcome for each id", body = PaymentLookups)),
)]
pub(crate) async fn look_up_payments<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    request: Request,
) -> Result<(View, Json<Vec<ItemOutcome<PaymentLookup>>>), ApiError> {
    let body = gateway.body_reader.read_json(request).await?;
    let items = parse_independent_records::<String>(&body.text, "payment_id")?.records;
    let (view, results) =
        find_payments(&gateway, items.iter().flatten().cloned().collect()).await?;
    let mut results = results.into_iter();
    let get_result =
        |item: Result<_, _>| item.and_then(|_| results.next().expect("each id has one"));
    Ok((view, Json(describe_outcomes(items.into_iter().map(get_result)))))
}

async fn find_payments<B: GatewayBackend>(
    gateway: &Gateway<B>,
    payment_ids: Vec<String>,
) -> Result<(View, Vec<Result<PaymentLookup, ApiError>>), ApiError> {
    let mut view = gateway.open_view(RecencyQuery::Immediate).await;
    let results = gateway.await_backend(gateway.backend.get_payments(&payment_ids)).await?;
    let mut errors = results.iter().filter_map(|result| result.as_ref().err());
    let gap = errors
        .find(|it| matches!(it, BackendError::Unavailable(_) | BackendError::VerdictUnavailable))
        .cloned();
    let describe = |(payment_id, result)| match result {
        Ok((state, reaudits)) => {
            let reaudits = LatestReaudits { incomplete: view.is_incomplete(), ..reaudits };
            Ok(PaymentLookup {
                result: PaymentResult { payment_id, state, earlier_release: false },
                reaudits,
            })
        }
        Err(BackendError::NotFound) => {
            view.require_complete()?;
            Err(ApiError::new(ProblemKind::NotFound, "no known payment has this payment_id"))
        }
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

/// Fails with the detail of a problem unless `member` runs this gateway.
pub(super) fn check_own_member(config: &ApiConfig, member: MemberId) -> Result<(), String> {
    let describe =
        || format!("member: is not {}, which runs this gateway", config.get_member_name());
    (member == config.member).then_some(()).ok_or_else(describe)
}

fn accepts_stream(headers: &HeaderMap) -> bool {
    (headers.get_all(ACCEPT).iter())
        .flat_map(|value| value.to_str().unwrap_or("").split(','))
        .any(|media_range| is_media_type(media_range, NDJSON))
}

struct Admission {
    submission: Submission,
    /// `None` if the response is streamed.
    payment_ids: Option<Vec<String>>,
    is_array: bool,
}

/// Validates and queues the payments of `body`, by the gateway's present view of the ledger.
async fn admit_payments<B: GatewayBackend>(
    gateway: &Arc<Gateway<B>>,
    body: Arc<JsonBody>,
    query: SubmitQuery,
    is_streamed: bool,
) -> Result<Admission, ApiError> {
    let readiness = gateway.backend.get_policy();
    let (payments, is_array) = match readiness.clone() {
        Ok((_, policy)) => prepare_payments(gateway, body, Some(policy)).await?,
        Err(cause) => prepare_payments(gateway, body, None).await.or(Err(cause))?,
    };
    if query.wait == Wait::None && readiness.is_ok() {
        gateway.await_backend(gateway.backend.synchronize_states()).await?;
    }
    let payment_ids =
        (!is_streamed).then(|| Vec::from_iter(payments.iter().map(|it| it.payment_id.clone())));
    let submission = queue_payments(gateway, payments, query.as_of).await;
    if !is_final(&submission) {
        readiness?;
    }
    Ok(Admission { submission: submission?, payment_ids, is_array })
}

/// Returns the valid payments of `body`, and whether it is an array. Without a `policy`, they are valid
/// only as repetitions.
async fn prepare_payments<B: GatewayBackend>(
    gateway: &Arc<Gateway<B>>,
    body: Arc<JsonBody>,
    policy: Option<Arc<Policy>>,
) -> Result<(Vec<NewPayment>, bool), ApiError> {
    let is_small = body.text.len() <= MAX_INLINE_BODY_BYTES;
    let gateway = gateway.clone();
    let prepare = move || {
        let RecordList { records, is_array } = parse_payments(&body.text)?;
        Ok((validate_payments(&gateway.config, policy.as_deref(), records)?, is_array))
    };
    if is_small {
        return prepare();
    }
    let result = tokio::task::spawn_blocking(prepare).await;
    result.map_err(BackendError::from)?
}

fn validate_payments(
    config: &ApiConfig,
    policy: Option<&Policy>,
    records: Vec<PaymentRecord>,
) -> Result<Vec<NewPayment>, ApiError> {
    let mut payments = Vec::with_capacity(records.len());
    for (index, record) in records.into_iter().enumerate() {
        let placeholder_check = record.check_placeholders();
        let allows_larger_class = record.allow_larger_size_class;
        let mut payment = convert_own_payment(config, index, record)?;
        let fault = PaymentFault::CurrencyWithoutLimits(payment.payment.currency);
        let policy = policy.ok_or(PaymentError::new("currency", fault));
        let size_class = policy.and_then(|policy| {
            policy.select_size_class(&payment.payment, config.size_class, allows_larger_class)
        });
        payment.payment.size_class = size_class.unwrap_or(config.size_class);
        let error = placeholder_check.and(size_class).err();
        payments.push(NewPayment { error, ..payment });
    }
    Ok(payments)
}

/// Validates `record`, the row at `index`, as a payment that this gateway's member sends.
pub(super) fn convert_own_payment(
    config: &ApiConfig,
    index: usize,
    record: PaymentRecord,
) -> Result<NewPayment, ApiError> {
    let payment = (record.to_payment(&config.directory.borrow()))
        .map_err(|error| ApiError::from_payment_error(index, error))?;
    if let Err(detail) = check_own_member(config, payment.member) {
        let problem = Problem::new(ProblemKind::InvalidPayment, detail);
        return Err(problem.with_index(index).with_field("member").into());
    }
    Ok(NewPayment {
        payment_id: record.payment_id,
        address_lines: record.address_lines,
        payment,
        error: None,
    })
}

async fn queue_payments<B: GatewayBackend>(
    gateway: &Gateway<B>,
    payments: Vec<NewPayment>,
    as_of: Option<u64>,
) -> Result<Submission, BackendError> {
    if payments.is_empty() {
        return Ok(Submission {
            states: Vec::new(),
            updates: mpsc::unbounded_channel().1,
            marked_indices: [].into(),
        });
    }
    gateway.await_backend(gateway.backend.submit_payments(payments, as_of)).await
}
