//! Evaluates payments inside the gateway. Nothing is queued, and no message leaves the member.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, Request, State};
use curlew_api::{CheckQuery, PaymentCheck, PaymentRecord};
use curlew_rules::{Policy, SanctionsMatch};

use super::admission::{apply_reference_checks, validate_payment};
use super::{GatewayState, QueryResult};
use crate::body::PaymentBody;
use crate::error::{ApiError, describe_outcomes};
use crate::gateway::Gateway;
use crate::messages::parse_payment_records;
use crate::openapi::{Messages, PaymentChecks, Payments};
use crate::parsing::{RecordList, split_results};
use crate::{ApiConfig, GatewayBackend, NewPayment, RecencyQuery, RequestWork};

/// Check payments without submitting them
///
/// Gives the verdicts that a new payment with this content gets under the gateway's latest policy, and names the
/// fields that match the sanctions list. No other party learns of the request. In an array, an error affects only
/// its own item.
#[utoipa::path(post, path = "/v1/payments/check", tag = "payments", params(CheckQuery),
    request_body(content((Payments = "application/json"), (Messages = "application/xml"))), responses(
    (status = 200, description = "The verdicts of each payment", body = PaymentChecks),
    (status = 422, description = "The only payment is invalid"),
))]
pub(crate) async fn check_payments<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<CheckQuery>,
    request: Request,
) -> Result<Json<PaymentChecks>, ApiError> {
    let body = gateway.body_reader.read_payments(request).await?;
    let Query(query) = query?;
    // Only the periodic query proves the policy current without showing the ledger nodes this request.
    gateway.open_view(RecencyQuery::Periodic).await.require_complete()?;
    let (RecordList { mut records, is_array }, mut payments) =
        check_body(gateway.clone(), body, query).await?;
    apply_reference_checks(&gateway, &mut payments).await?;
    for (result, payment) in records.iter_mut().filter(|it| it.is_ok()).zip(payments) {
        if let Some(error) = payment.error {
            *result = Err(error.into());
        }
    }
    Ok(Json(match is_array {
        true => PaymentChecks::Many(describe_outcomes(records)),
        false => PaymentChecks::One(records.remove(0)?),
    }))
}

/// Returns the result of each item, and the payment of each valid one.
async fn check_body<B: GatewayBackend>(
    gateway: Arc<Gateway<B>>,
    body: PaymentBody,
    query: CheckQuery,
) -> Result<(RecordList<Result<PaymentCheck, ApiError>>, Vec<NewPayment>), ApiError> {
    let (version, policy) = gateway.backend.get_policy()?;
    let encoding = gateway.backend.get_key_encoding();
    let (state, mut work) = (gateway.clone(), RequestWork::for_body(body.count_bytes()));
    // The memory of `body` stays reserved until the items are checked.
    let parse = move || (parse_payment_records(&state.config, &body, false), body);
    let (list, _body) = work.run_step(parse).await?;
    let RecordList { records, is_array } = list?;
    let (state, reader) = (gateway.clone(), &gateway.body_reader);
    let check = move |item: Result<PaymentRecord, ApiError>| {
        let mut record = item?;
        record.allow_larger_size_class |= query.allow_larger_size_class;
        check_payment(&state.config, version, &policy, encoding, record)
    };
    let checks = work.map_payments(reader, records, |it| it.as_ref().ok(), check);
    let (results, payments) = split_results(checks.await?.0);
    Ok((RecordList { records: results, is_array }, payments))
}

fn check_payment(
    config: &ApiConfig,
    policy_version: u64,
    policy: &Policy,
    encoding: curlew_rules::KeyEncoding,
    record: PaymentRecord,
) -> Result<(PaymentCheck, NewPayment), ApiError> {
    let new = validate_payment(config, Some(policy), encoding, &record)?;
    new.error.clone().map_or(Ok(()), Err)?;
    policy.check_eligibility(&new.payment)?;
    let payment = new.payment.to_encoding(encoding);
    let [_, is_within_limit, is_unlisted] = policy.evaluate(&payment)?.to_bits();
    let key_count = policy.get_public_terms(&payment)?.size_class.key_count();
    let matches = if is_unlisted { Vec::new() } else { record.list_matches(policy) };
    let ambiguous_matches = matches.iter().filter(|it| it.1 == SanctionsMatch::Ambiguous);
    let check = PaymentCheck {
        payment_id: new.payment_id.clone(),
        policy_version,
        counterparty_limit: is_within_limit.into(),
        sanctions: is_unlisted.into(),
        sanctions_match: matches.iter().map(|it| it.1).min(),
        ambiguous_fields: ambiguous_matches.map(|it| it.0.clone()).collect(),
        matched_fields: matches.into_iter().map(|it| it.0).collect(),
        unstored_key_count: policy.count_unstored_keys(&payment, key_count) as u64,
        upgraded_key_count: Some(policy.count_needed_keys(&new.payment) as u64)
            .filter(|&count| count > key_count as u64),
    };
    Ok((check, new))
}
