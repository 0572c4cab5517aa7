//! Voiding payments.

use std::time::Duration;

use axum::Json;
use axum::extract::{Query, Request, State};
use curlew_api::{Finality, ItemOutcome, PaymentSelector, PaymentState, VoidQuery, VoidResult};
use curlew_rules::{check_payment_id, is_uetr_id};
use tokio::time::{Instant, timeout_at};

use super::payments::parse_wait_timeout;
use super::selectors::{compare_records, read_selectors, restore_selectors};
use super::{GatewayState, QueryResult};
use crate::error::{ApiError, describe_outcomes};
use crate::openapi::VoidResults;
use crate::{BackendError, GatewayBackend};

/// The longest time between two steps. Another process can own an id, and get a block later than this one.
const STEP_INTERVAL: Duration = Duration::from_millis(100);

/// Void payments
///
/// Ends the attempts of each `payment_id`, also of a pending, refused or unknown one, and voids its payment if that is
/// still voidable. The response waits until each id is `voided` or `final`. Repeat the request until it is: a
/// repetition has the same result, and a request without a result may not have taken effect.
#[utoipa::path(post, path = "/v1/payments/void", tag = "payments", params(VoidQuery),
    request_body(content = Vec<PaymentSelector>, description = "Up to 4,096 payment ids or payments"),
    responses((status = 200, description = "One outcome for each item", body = VoidResults)),
)]
pub(crate) async fn void_payments<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<VoidQuery>,
    request: Request,
) -> Result<Json<Vec<ItemOutcome<VoidResult>>>, ApiError> {
    let (mut items, permit) = read_selectors(&gateway, request).await?;
    let Query(query) = query?;
    let deadline = Instant::now() + parse_wait_timeout(query.timeout_ms)?;
    if items.iter().any(|it| matches!(it, Ok(PaymentSelector::Content(_)))) {
        // A gateway that is catching up may not know the other payment yet.
        gateway.backend.get_policy()?;
    }
    restore_selectors(&gateway, &mut items).await?;
    let (mut records, mut indices, mut uetr_indices) = (Vec::new(), Vec::new(), Vec::new());
    let mut results = Vec::from_iter(items.into_iter().enumerate().map(|(index, item)| {
        let selector = item?;
        let payment_id = selector.get_payment_id().to_owned();
        check_payment_id(&payment_id)?;
        if let PaymentSelector::Content(record) = selector {
            records.push(*record);
            indices.push(index);
        } else if is_uetr_id(&payment_id) && gateway.backend.has_earlier_payments() {
            uetr_indices.push(index);
        }
        Ok(VoidResult::new(payment_id, PaymentState::Pending))
    }));
    if !records.is_empty() {
        let names = Vec::from_iter(records.iter().map(|it| &*it.counterparty));
        gateway.wait_for_members(&names).await?;
    }
    for (index, comparison) in indices.into_iter().zip(compare_records(&gateway, records).await?) {
        if let Err(error) = comparison {
            results[index] = Err(error);
        }
    }
    drop(permit);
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
    let is_unused = |it: &VoidResult| it.finality == Finality::Voided && it.position.is_none();
    for index in uetr_indices {
        if results[index].as_ref().is_ok_and(is_unused) {
            results[index] = Err(BackendError::UnresolvedUetr.into());
        }
    }
    Ok(Json(describe_outcomes(results)))
}
