//! Creating and verifying advice.

use axum::Json;
use axum::extract::{Request, State};
use curlew_api::{ADVICE_VERSION, Advice, AdviceReceipt, PaymentRecord, Problem, ProblemKind};

use super::GatewayState;
use super::payments::convert_own_payment;
use crate::error::ApiError;
use crate::parsing::parse_document;
use crate::{AdviceProof, GatewayBackend, VerifiedAdvice};

/// Create the advice for a sent payment
///
/// The gateway stores no payment, so the request repeats the payment's content.
#[utoipa::path(post, path = "/v1/advice", tag = "advice", request_body = PaymentRecord, responses(
    (status = 200, description = "The advice to send to the receiving member", body = Advice),
    (status = 404, description = "The payment is unknown"),
    (status = 409, description = "The payment is not accepted, has no verdict, or has other content"),
    (status = 422, description = "The payment is invalid"),
))]
pub(crate) async fn create_advice<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    request: Request,
) -> Result<Json<Advice>, ApiError> {
    let body = gateway.body_reader.read_json(request).await?;
    let record: PaymentRecord = parse_document(&body.text)?;
    let payment = convert_own_payment(&gateway.config, 0, record.clone())?;
    let AdviceProof { position, opening, certificate } =
        gateway.await_backend(gateway.backend.create_advice(payment)).await?;
    Ok(Json(Advice { version: ADVICE_VERSION, position, payment: record, opening, certificate }))
}

/// Verify the advice for a received payment
///
/// Checks that the payment opens the accepted commitment at the position, and that the ledger's
/// verdicts equal a plaintext evaluation. No other party learns the position. Each position verifies
/// once.
#[utoipa::path(post, path = "/v1/advice/verify", tag = "advice", request_body = Advice, responses(
    (status = 200, description = "The advice is valid and new", body = AdviceReceipt),
    (status = 409, description = "The advice was presented before, or the ledger has no verdict"),
    (status = 422, description = "The payment, the certificate or the verdict does not match"),
))]
pub(crate) async fn verify_advice<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    request: Request,
) -> Result<Json<AdviceReceipt>, ApiError> {
    let config = &gateway.config;
    let body = gateway.body_reader.read_json(request).await?;
    let Advice { version, position, payment, opening, certificate } = parse_document(&body.text)?;
    if version != if certificate.is_some() { ADVICE_VERSION } else { 1 } {
        let detail = format!(
            "version is {version}, expected {ADVICE_VERSION} with a certificate or 1 without one"
        );
        return Err(Problem::new(ProblemKind::MalformedRequest, detail)
            .with_field("version")
            .into());
    }
    let payment = (payment.to_payment(&config.get_directory()))
        .map_err(|error| ApiError::from_payment_error(0, error))?;
    if payment.counterparty != config.member {
        let detail =
            format!("counterparty: is not {}, which runs this gateway", config.get_member_name());
        let problem = Problem::new(ProblemKind::AdviceMismatch, detail);
        return Err(problem.with_field("counterparty").into());
    }
    let member = config.get_directory().names()[usize::from(payment.member.0)].clone();
    let proof = AdviceProof { position, opening, certificate };
    let VerifiedAdvice { is_new, policy_version, outcome } =
        gateway.await_backend(gateway.backend.verify_advice(payment, proof)).await?;
    if !is_new {
        let detail =
            format!("the advice for position {position} is valid but was presented before");
        return Err(ApiError::new(ProblemKind::AdviceReplayed, detail));
    }
    Ok(Json(AdviceReceipt { position, member, policy_version, verdicts: Some(outcome).into() }))
}
