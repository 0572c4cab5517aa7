//! Evaluates payments inside the gateway. Nothing is queued, and no message leaves the process.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Request, State};
use curlew_api::{PaymentCheck, PaymentRecord};
use curlew_rules::Policy;

use super::GatewayState;
use super::admission::validate_payment;
use crate::body::JsonBody;
use crate::error::{ApiError, describe_outcomes};
use crate::gateway::Gateway;
use crate::openapi::{PaymentChecks, Payments};
use crate::parsing::{RecordList, parse_independent_records};
use crate::{ApiConfig, BackendError, GatewayBackend, RecencyQuery};

/// Check payments without submitting them
///
/// Gives the verdicts that a new payment with this content gets under the gateway's latest policy, and names the
/// fields that match the sanctions list. No other party learns of the request. In an array, an error affects only
/// its own item.
#[utoipa::path(post, path = "/v1/payments/check", tag = "payments", request_body = Payments, responses(
    (status = 200, description = "The verdicts of each payment", body = PaymentChecks),
    (status = 422, description = "The only payment is invalid"),
))]
pub(crate) async fn check_payments<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    request: Request,
) -> Result<Json<PaymentChecks>, ApiError> {
    let body = gateway.body_reader.read_json(request).await?;
    // Only the periodic query proves the policy current without showing the ledger nodes this request.
    gateway.open_view(RecencyQuery::Periodic).await.require_complete()?;
    let RecordList { mut records, is_array } = check_body(gateway, body).await?;
    Ok(Json(match is_array {
        true => PaymentChecks::Many(describe_outcomes(records)),
        false => PaymentChecks::One(records.remove(0)?),
    }))
}

async fn check_body<B: GatewayBackend>(
    gateway: Arc<Gateway<B>>,
    body: JsonBody,
) -> Result<RecordList<Result<PaymentCheck, ApiError>>, ApiError> {
    let (version, policy) = gateway.backend.get_policy()?;
    let check_all = move || {
        let RecordList { records, is_array } = parse_independent_records(&body.text, "payment")?;
        let check = |item: Result<_, _>| check_payment(&gateway.config, version, &policy, item?);
        Ok(RecordList { records: records.into_iter().map(check).collect(), is_array })
    };
    tokio::task::spawn_blocking(check_all).await.map_err(BackendError::from)?
}

fn check_payment(
    config: &ApiConfig,
    policy_version: u64,
    policy: &Policy,
    record: PaymentRecord,
) -> Result<PaymentCheck, ApiError> {
    let new = validate_payment(config, Some(policy), record.clone())?;
    new.error.map_or(Ok(()), Err)?;
    policy.check_eligibility(&new.payment)?;
    let [_, is_within_limit, is_unlisted] = policy.evaluate(&new.payment)?.to_bits();
    Ok(PaymentCheck {
        payment_id: new.payment_id,
        policy_version,
        counterparty_limit: is_within_limit.into(),
        sanctions: is_unlisted.into(),
        matched_fields: if is_unlisted { Vec::new() } else { record.list_matched_fields(policy) },
    })
}
