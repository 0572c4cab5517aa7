//! Creating and verifying advices.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, Request, State};
use curlew_api::{
    ADVICE_VERSION, Advice, AdviceQuery, AdviceReceipt, AdviceVerificationQuery,
    COMPACT_ADVICE_VERSION, PaymentRecord, Problem, ProblemKind,
};
use tokio::sync::OwnedSemaphorePermit;

use super::admission::convert_own_payment;
use super::{GatewayState, QueryResult};
use crate::body::JsonBody;
use crate::compat::restore_items;
use crate::error::{ApiError, describe_outcomes};
use crate::gateway::Gateway;
use crate::messages::parse_payment_records;
use crate::openapi::{AdviceReceipts, Advices, CreatedAdvices, Messages, Payments};
use crate::parsing::{RecordList, parse_independent_records, split_results};
use crate::recency::View;
use crate::{
    AdviceProof, ApiConfig, BackendError, GatewayBackend, PresentedAdvice, RequestWork,
    VerifiedAdvice,
};

/// The memory of a certificate while its advice is built.
const CERTIFICATE_BYTES: usize = 32 << 10;

/// Create the advices for sent payments
///
/// The gateway stores no payment, so the request repeats each payment's content. In an array, an error
/// affects only its own item.
#[utoipa::path(post, path = "/v1/advice", tag = "advice", params(AdviceQuery),
    request_body(content((Payments = "application/json"), (Messages = "application/xml"))), responses(
    (status = 200, description = "What to send to the receiving members", body = CreatedAdvices),
    (status = 404, description = "The only payment is unknown"),
    (status = 409, description = "The only payment is not accepted, has no verdict, or has other content"),
    (status = 422, description = "The only payment is invalid"),
))]
pub(crate) async fn create_advices<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<AdviceQuery>,
    request: Request,
) -> Result<Json<CreatedAdvices>, ApiError> {
    let body = gateway.body_reader.read_payments(request).await?;
    let Query(AdviceQuery { compact }) = query?;
    let (state, mut work) = (gateway.clone(), RequestWork::for_body(body.count_bytes()));
    // The memory of `body` stays reserved for the records, which the response repeats.
    let parse_body = move || {
        (parse_payment_records(&state.config, &body, state.backend.has_earlier_payments()), body)
    };
    let (items, _body) = work.run_step(parse_body).await?;
    let mut items = items?;
    let resolution = restore_items(&gateway, &mut items.records, |it| it.as_mut().ok()).await?;
    resolution.apply_errors(&mut items.records);
    let validate = |config: &ApiConfig, record: PaymentRecord| {
        let payment = convert_own_payment(config, &record)?;
        Ok((record, payment))
    };
    let (items, payments, _key_permit) =
        validate_items(&gateway, work, items, |it| it, validate).await?;
    let certificate_bytes = if compact { 0 } else { payments.len() * CERTIFICATE_BYTES };
    let _permit = gateway.response_memory.reserve_with_headroom(certificate_bytes)?;
    let mut proofs =
        gateway.await_backend(gateway.backend.create_advices(payments, compact)).await?;
    let mut records = items.records;
    remove_unscreened_lines(&gateway, &mut records, &mut proofs, compact).await?;
    let mut advices = join_results(records, proofs, |payment, proof| {
        let version = get_version(&proof);
        let AdviceProof { position, mut opening, certificate, inclusion, reference_signature } =
            proof;
        // The commitment binds neither this flag nor the references.
        let mut payment = PaymentRecord { allow_larger_size_class: false, ..payment };
        match reference_signature.filter(|_| payment.hash_transaction_id().is_some()) {
            Some(signature) => opening.extend(signature),
            None => payment.message_references.clear(),
        }
        Ok(Advice { version, position, payment, opening, certificate, inclusion })
    });
    Ok(Json(match items.is_array {
        true => CreatedAdvices::Many(describe_outcomes(advices)),
        false => CreatedAdvices::One(advices.remove(0)?.into()),
    }))
}

/// Removes the `other_address_lines` of the `records` whose transactions have none of their keys: all before
/// member version 5, and later those that a command of release 0.4.0 has submitted. The latter get new `proofs`.
async fn remove_unscreened_lines<B: GatewayBackend>(
    gateway: &Arc<Gateway<B>>,
    records: &mut [Result<PaymentRecord, ApiError>],
    proofs: &mut [Result<AdviceProof, BackendError>],
    compact: bool,
) -> Result<(), ApiError> {
    let screens_lines = gateway.backend.get_key_encoding() >= curlew_rules::KeyEncoding::V5;
    let (mut unopened_records, mut unopened_proofs) = (Vec::new(), Vec::new());
    for (record, proof) in records.iter_mut().flatten().zip(proofs) {
        let is_unopened = matches!(proof, Err(BackendError::Conflict | BackendError::Mismatch(_)));
        if record.other_address_lines.is_empty() || (screens_lines && !is_unopened) {
            continue;
        }
        record.other_address_lines.clear();
        if screens_lines {
            unopened_records.push(record.clone());
            unopened_proofs.push(proof);
        }
    }
    if unopened_records.is_empty() {
        return Ok(());
    }
    let state = gateway.clone();
    let convert_record = move |record| convert_own_payment(&state.config, &record);
    let payments = RequestWork::default().map_items(unopened_records, convert_record).await?;
    let payments = payments.into_iter().collect::<Result<_, _>>()?;
    let new_proofs =
        gateway.await_backend(gateway.backend.create_advices(payments, compact)).await?;
    for (proof, new_proof) in unopened_proofs.into_iter().zip(new_proofs) {
        *proof = new_proof;
    }
    Ok(())
}

/// Verify the advices for received payments
///
/// Checks that each payment opens the accepted commitment at its position, and that the ledger's
/// verdicts equal a plaintext evaluation. No other party learns a position. Each position verifies
/// once, or again under the same `idempotency_key`. A receipt has the latest re-audit verdicts, which
/// can fail a payment that passed its first audit. In an array, an error affects only its own item.
#[utoipa::path(post, path = "/v1/advice/verify", tag = "advice", params(AdviceVerificationQuery), request_body = Advices, responses(
    (status = 200, description = "The receipt of each advice that is valid and new", body = AdviceReceipts),
    (status = 409, description = "The only advice was presented before, the ledger has no verdict, or its payment is voided"),
    (status = 422, description = "The only advice's payment, certificate or verdict does not match, or its opening binds no `payment_id`"),
))]
pub(crate) async fn verify_advices<B: GatewayBackend>(
    State(gateway): GatewayState<B>,
    query: QueryResult<AdviceVerificationQuery>,
    request: Request,
) -> Result<(View, Json<AdviceReceipts>), ApiError> {
    let body = gateway.body_reader.read_json(request).await?;
    let Query(query) = query?;
    // An unset variable in a script would otherwise let every replay pass.
    if query.idempotency_key.as_ref().is_some_and(String::is_empty) {
        let problem = Problem::new(ProblemKind::MalformedRequest, "idempotency_key is empty");
        return Err(problem.with_field("idempotency_key").into());
    }
    let parse = |_: &ApiConfig, body: &JsonBody| parse_independent_records(&body.text, "advice");
    let (work, body) = (RequestWork::for_body(body.text.len()), Arc::new(body));
    let (items, advices, _key_permit) =
        parse_items(&gateway, work, &body, parse, |it: &Advice| &it.payment, validate_advice)
            .await?;
    let results = gateway.await_backend(gateway.backend.verify_advices(advices, query)).await?;
    let view = View::from_mark(results.iter().flatten().any(|it| it.reaudits.incomplete));
    let mut receipts = join_results(items.records, results, |(position, member), verified| {
        let VerifiedAdvice {
            is_new,
            policy_version,
            outcome,
            finality,
            reaudits,
            binds_id,
            sanctions_match,
        } = verified;
        if !is_new {
            return Err(Problem::from_replayed_advice(position).into());
        }
        let (verdicts, unbound_id) = (Some(outcome).into(), !binds_id);
        Ok(AdviceReceipt {
            position,
            member,
            policy_version,
            verdicts,
            sanctions_match,
            finality,
            reaudits,
            unbound_id,
        })
    });
    let document = match items.is_array {
        true => AdviceReceipts::Many(describe_outcomes(receipts)),
        false => AdviceReceipts::One(receipts.remove(0)?),
    };
    Ok((view, Json(document)))
}

fn get_version(proof: &AdviceProof) -> u32 {
    match (&proof.certificate, proof.inclusion.is_empty()) {
        (Some(_), _) => ADVICE_VERSION,
        (None, false) => COMPACT_ADVICE_VERSION,
        (None, true) => 1,
    }
}

/// What the response needs of a valid item, and what the backend needs.
type Validation<Context, Input> = Result<(Context, Input), ApiError>;

/// Each item's context or error, the inputs of the valid ones, and the permit for the memory of their keys.
type ValidatedItems<Context, Input> =
    (RecordList<Result<Context, ApiError>>, Vec<Input>, OwnedSemaphorePermit);

type ParsedItems<T> = Result<RecordList<Result<T, ApiError>>, ApiError>;

/// The context is the position and the sender's name.
fn validate_advice(
    config: &ApiConfig,
    advice: Advice,
) -> Validation<(u64, String), PresentedAdvice> {
    let Advice { version, position, payment: record, mut opening, certificate, inclusion } = advice;
    let reference_signature =
        opening.last_chunk().copied().filter(|_| !record.message_references.is_empty());
    opening.truncate(opening.len() - reference_signature.map_or(0, |it: [u8; 64]| it.len()));
    let proof = AdviceProof { position, opening, certificate, inclusion, reference_signature };
    if version != get_version(&proof) || version == ADVICE_VERSION && !proof.inclusion.is_empty() {
        let detail = format!(
            "version is {version}, expected {ADVICE_VERSION} with only `certificate`, \
             {COMPACT_ADVICE_VERSION} with only `inclusion`, or 1 with neither"
        );
        return Err(Problem::new(ProblemKind::MalformedRequest, detail)
            .with_field("version")
            .into());
    }
    if !record.message_references.is_empty() && reference_signature.is_none() {
        let detail = "the payment does not open the commitment, which has no message_references";
        return Err(Problem::new(ProblemKind::AdviceMismatch, detail).into());
    }
    let directory = config.get_directory();
    let payment = record.to_payment(&directory)?;
    if payment.counterparty != config.member {
        let detail =
            format!("counterparty: is not {}, which runs this gateway", config.get_member_name());
        return Err(Problem::new(ProblemKind::AdviceMismatch, detail)
            .with_field("counterparty")
            .into());
    }
    let member = directory.names()[usize::from(payment.member.0)].clone();
    Ok(((position, member), PresentedAdvice { record, payment, proof }))
}

/// Parses one item or an array on a blocking thread. The caller keeps `body`, whose reserved memory stands for theirs.
async fn parse_items<
    B: GatewayBackend,
    Body: Send + Sync + 'static,
    T: Send + 'static,
    Context: Send + 'static,
    Input: Send + 'static,
>(
    gateway: &Arc<Gateway<B>>,
    mut work: RequestWork,
    body: &Arc<Body>,
    parse_body: fn(&ApiConfig, &Body) -> ParsedItems<T>,
    get_payment: fn(&T) -> &PaymentRecord,
    validate: fn(&ApiConfig, T) -> Validation<Context, Input>,
) -> Result<ValidatedItems<Context, Input>, ApiError> {
    let (state, body) = (gateway.clone(), body.clone());
    let items = work.run_step(move || parse_body(&state.config, &body)).await??;
    validate_items(gateway, work, items, get_payment, validate).await
}

/// The part of [`parse_items`] that follows `parse_body`.
async fn validate_items<
    B: GatewayBackend,
    T: Send + 'static,
    Context: Send + 'static,
    Input: Send + 'static,
>(
    gateway: &Arc<Gateway<B>>,
    mut work: RequestWork,
    RecordList { records, is_array }: RecordList<Result<T, ApiError>>,
    get_payment: fn(&T) -> &PaymentRecord,
    validate: fn(&ApiConfig, T) -> Validation<Context, Input>,
) -> Result<ValidatedItems<Context, Input>, ApiError> {
    let names = Vec::from_iter(
        records.iter().flatten().map(get_payment).flat_map(|it| [&*it.member, &it.counterparty]),
    );
    gateway.wait_for_members(&names).await?;
    let state = gateway.clone();
    let validate_item = move |item: Result<T, ApiError>| validate(&state.config, item?);
    let (results, permit) = work
        .map_payments(
            &gateway.body_reader,
            records,
            |it| it.as_ref().ok().map(get_payment),
            validate_item,
        )
        .await?;
    let (records, inputs) = split_results(results);
    Ok((RecordList { records, is_array }, inputs, permit))
}

/// Pairs the valid items among `contexts` with the backend's `results`.
fn join_results<Context, Output, T>(
    contexts: Vec<Result<Context, ApiError>>,
    results: Vec<Result<Output, BackendError>>,
    combine: impl Fn(Context, Output) -> Result<T, ApiError>,
) -> Vec<Result<T, ApiError>> {
    let mut results = results.into_iter();
    let join_item = |context: Result<_, ApiError>| {
        combine(context?, results.next().expect("each input has a result")?)
    };
    contexts.into_iter().map(join_item).collect()
}
