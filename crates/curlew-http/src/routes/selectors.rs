//! The items of a lookup or a void, which name a payment by its id or by its content.

use std::sync::Arc;

use axum::extract::Request;
use curlew_api::{PaymentRecord, PaymentSelector};
use serde_json::value::RawValue;
use tokio::sync::OwnedSemaphorePermit;

use super::admission::convert_own_payment;
use crate::compat::restore_items;
use crate::error::ApiError;
use crate::gateway::Gateway;
use crate::parsing::{parse_document, parse_independent_records};
use crate::{GatewayBackend, RequestWork};

/// Reads the items of `request`. A malformed one is an error only of its own. The permit stands for their memory.
pub(super) async fn read_selectors<B>(
    gateway: &Gateway<B>,
    request: Request,
) -> Result<(Vec<Result<PaymentSelector, ApiError>>, OwnedSemaphorePermit), ApiError> {
    let body = gateway.body_reader.read_json(request).await?;
    let parse_item = |item: Box<RawValue>| match item.get().starts_with('{') {
        true => parse_document(item.get()).map(PaymentSelector::Content),
        false => parse_document(item.get()).map(PaymentSelector::Id),
    };
    let mut work = RequestWork::for_body(body.text.len());
    let parse_body = move || {
        let items = parse_independent_records(&body.text, "payment_id")?.records;
        Ok((items.into_iter().map(|item| item.and_then(parse_item)).collect(), body.into_permit()))
    };
    work.run_step(parse_body).await?
}

/// Makes each of `items` with content name the payment that an earlier release accepted for it.
pub(super) async fn restore_selectors<B: GatewayBackend>(
    gateway: &Arc<Gateway<B>>,
    items: &mut [Result<PaymentSelector, ApiError>],
) -> Result<(), ApiError> {
    let resolution = restore_items(gateway, items, |item| match item {
        Ok(PaymentSelector::Content(record)) => Some(record),
        _ => None,
    });
    resolution.await?.apply_errors(items);
    Ok(())
}

/// Returns the result of [`GatewayBackend::compare_payments`] for each of `records`, or why it is invalid.
pub(crate) async fn compare_records<B: GatewayBackend>(
    gateway: &Arc<Gateway<B>>,
    records: Vec<PaymentRecord>,
) -> Result<Vec<Result<bool, ApiError>>, ApiError> {
    if records.is_empty() {
        return Ok(Vec::new());
    }
    let (state, mut payments) = (gateway.clone(), Vec::new());
    let convert_record = move |record| convert_own_payment(&state.config, &record);
    let (conversions, _permit) = RequestWork::default()
        .map_payments(&gateway.body_reader, records, |it| Some(it), convert_record)
        .await?;
    let conversions =
        Vec::from_iter(conversions.into_iter().map(|it| it.map(|new| payments.push(new))));
    let mut results =
        gateway.await_backend(gateway.backend.compare_payments(payments)).await?.into_iter();
    let join_result = |conversion: Result<(), ApiError>| {
        conversion.and_then(|()| Ok(results.next().expect("each payment has a result")?))
    };
    Ok(conversions.into_iter().map(join_result).collect())
}
