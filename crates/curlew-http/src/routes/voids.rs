//! Voiding payments.

use std::time::Duration;

use axum::Json;
use axum::extract::{Query, Request, State};
use curlew_api::{Finality, ItemOutcome, PaymentState, VoidQuery, VoidResult};
use curlew_rules::check_payment_id;
use tokio::time::{Instant, timeout_at};

use super::payments::parse_wait_timeout;
use super::{GatewayState, QueryResult};
use crate::GatewayBackend;
use crate::error::{ApiError, describe_outcomes};
use crate::openapi::VoidResults;
use crate::parsing::parse_independent_records;

/// The longest time between two steps. Another process can own an id, and get a block later than this one.
const STEP_INTERVAL: Duration = Duration::from_millis(100);

/// Void payments
///
/// Ends the attempts of each `payment_id`, also of a pending, refused or unknown one, and voids its payment if that is
/// still voidable. The response waits until each id is `voided` or `final`. Repeat the request until it is: a
/// repetition has the same result, and a request without a result may not have taken effect.
#[utoipa::path(post, path = "/v1/payments/void", tag = "payments", params(VoidQuery),
    request_body(content = Vec<String>, description = "Up to 4,096 payment ids"),
    responses((status = 200, description = "One outcome for each id", body = VoidResults)),
)]
pub(crate) async fn void_payments<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<VoidQuery>,
    request: Request,
) -> Result<Json<Vec<ItemOutcome<VoidResult>>>, ApiError> {
    let body = gateway.body_reader.read_json(request).await?;
    let Query(query) = query?;
    let deadline = Instant::now() + parse_wait_timeout(query.timeout_ms)?;
    let items = parse_independent_records::<String>(&body.text, "payment_id")?.records;
    drop(body);
    let mut results = Vec::from_iter(items.into_iter().map(|item| {
        let payment_id = item?;
        check_payment_id(&payment_id)?;
        Ok(VoidResult::new(payment_id, PaymentState::Pending))
    }));
    let mut changes = gateway.backend.watch_changes();
    loop {
        changes.mark_unchanged();
        let undecided = results.iter_mut().flatten().filter(|it| it.finality == Finality::Voidable);
        let mut undecided = Vec::from_iter(undecided);
        if undecided.is_empty() {
            break;
        }
        let payment_ids = Vec::from_iter(undecided.iter().map(|it| it.payment_id.clone()));
        let states = gateway.await_backend(gateway.backend.void_payments(&payment_ids)).await?;
        for ((result, payment_id), state) in undecided.iter_mut().zip(payment_ids).zip(states) {
            **result = VoidResult::new(payment_id, state);
        }
        if undecided.iter().all(|it| it.finality != Finality::Voidable)
            || Instant::now() >= deadline
        {
            break;
        }
        let _ = timeout_at(deadline.min(Instant::now() + STEP_INTERVAL), changes.changed()).await;
    }
    Ok(Json(describe_outcomes(results)))
}
