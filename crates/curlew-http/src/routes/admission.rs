//! Validates the items of a submission, and has the valid ones queued. An item's error affects no other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_api::{
    PaymentRecord, PaymentState, Problem, ProblemKind, RefusalReason, SubmitQuery, Wait,
};
use curlew_rules::{
    KeyEncoding, MemberId, Outcome, PaymentError, PaymentFault, Policy, SanctionsMatch,
};
use tokio::sync::OwnedSemaphorePermit;

use crate::body::PaymentBody;
use crate::compat::{Resolution, restore_items};
use crate::error::ApiError;
use crate::gateway::Gateway;
use crate::messages::parse_messages;
use crate::parsing::{MalformedPayment, RecordList, parse_payments};
use crate::payment_work::KeyCost;
use crate::{
    ApiConfig, BackendError, GatewayBackend, NewPayment, RecencyQuery, RequestWork, Submission,
};

/// A larger body takes over half a millisecond to validate, which would delay the event loop. See journal/serial-work.md.
const MAX_INLINE_BODY_BYTES: usize = 8 << 10;
/// The same limit on the [`KeyCost`] of such a body. Ordinary text takes a small part of its estimate.
const MAX_INLINE_KEY_TIME: Duration = Duration::from_millis(5);

/// The errors of items, by their index in the request.
pub(super) type Rejections = BTreeMap<usize, ApiError>;

/// The class of each item of a request that matches the sanctions list. It lives only as long as the request.
#[derive(Default)]
pub(super) struct Matches {
    /// That of the policy which the items were compared with.
    policy_version: Option<u64>,
    by_index: BTreeMap<usize, SanctionsMatch>,
}

impl Matches {
    /// Returns the `sanctions_match` of the item at `index` in `state`.
    pub fn select_mark(&self, index: usize, state: PaymentState) -> Option<SanctionsMatch> {
        let has_same_policy = state.get_policy_version() == self.policy_version;
        let get_class = || self.by_index.get(&index).copied().filter(|_| has_same_policy);
        SanctionsMatch::select_mark(state.get_outcome(), get_class)
    }
}

/// The items of a request after their admission.
pub(super) struct Admission {
    /// It has a state for each item, also for the rejected ones.
    pub submission: Submission,
    pub rejections: Rejections,
    pub matches: Matches,
    /// That of each item, or none if the response is streamed.
    pub payment_ids: Vec<String>,
    pub is_array: bool,
    /// Whether a repeated payment is voidable by a gateway that may lack the latest block.
    pub is_incomplete: bool,
}

/// The items of a request before their admission.
#[derive(Default)]
struct ValidatedItems {
    /// Those without one of `rejections`, in order.
    payments: Vec<NewPayment>,
    rejections: Rejections,
    matches: BTreeMap<usize, SanctionsMatch>,
    /// The indices of the items whose only listed parties are in `other_address_lines`.
    line_match_indices: Vec<usize>,
    /// The index in the request of each of `payments`.
    indices: Vec<usize>,
    /// See [`Resolution::marked_indices`].
    marked_indices: Vec<usize>,
    payment_ids: Vec<String>,
    is_array: bool,
    /// It stands for the keys of `payments`, unless those are few.
    key_permit: Option<OwnedSemaphorePermit>,
}

/// Validates and queues the payments of `body`.
pub(super) async fn admit_payments<B: GatewayBackend>(
    gateway: &Arc<Gateway<B>>,
    body: PaymentBody,
    query: SubmitQuery,
    is_streamed: bool,
) -> Result<Admission, ApiError> {
    gateway.backend.wait_for_startup().await;
    let body = Arc::new(body);
    let admit = || admit_by_present_view(gateway, body.clone(), query, is_streamed);
    let admission = admit().await?;
    // An outdated roster or policy must reject no payment, and an outdated index must hide no void.
    let has_rejection = admission.rejections.values().any(ApiError::depends_on_ledger);
    if !has_rejection && !admission.submission.states.iter().any(|state| state.is_voidable()) {
        return Ok(admission);
    }
    let Err(cause) = gateway.open_view(RecencyQuery::Periodic).await.require_complete() else {
        return admit().await.map_err(ApiError::hide_overload);
    };
    // A client releases a voidable payment that has passed, and another process may have confirmed its void.
    let has_verdict = |state: &PaymentState| state.is_voidable() && state.satisfies(Wait::Verdict);
    if has_rejection
        || !gateway.backend.is_sole_process() && admission.submission.states.iter().any(has_verdict)
    {
        return Err(cause.into());
    }
    Ok(Admission { is_incomplete: true, ..admission })
}

/// Like [`admit_payments`], by the gateway's present view of the ledger.
async fn admit_by_present_view<B: GatewayBackend>(
    gateway: &Arc<Gateway<B>>,
    body: Arc<PaymentBody>,
    query: SubmitQuery,
    is_streamed: bool,
) -> Result<Admission, ApiError> {
    // A policy that is read after the encoding is no older than it.
    let screens_lines = gateway.backend.get_key_encoding() >= KeyEncoding::V5;
    let readiness = gateway.backend.get_policy();
    let (policy_version, policy) = readiness.clone().ok().unzip();
    let items = prepare_items(gateway, body, policy, query, is_streamed).await;
    let ValidatedItems {
        mut payments,
        mut rejections,
        matches,
        line_match_indices,
        indices,
        marked_indices,
        payment_ids,
        is_array,
        key_permit: _key_permit,
    } = items.map_err(|error| readiness.clone().err().map_or(error, ApiError::from))?;
    apply_reference_checks(gateway, &mut payments).await?;
    let errors = (indices.into_iter().zip(&payments))
        .filter_map(|(index, payment)| Some((index, payment.error.clone()?)));
    let mut errors = BTreeMap::from_iter(errors);
    let submission = if payments.is_empty() {
        Ok(Submission::from_final_states(Vec::new()))
    } else {
        if query.wait == Wait::None && readiness.is_ok() {
            gateway.await_backend(gateway.backend.synchronize_states()).await?;
        }
        gateway.await_backend(gateway.backend.submit_payments(payments, query.as_of)).await
    };
    if !submission.as_ref().is_ok_and(is_final) {
        readiness?;
    }
    let mut submission = submission?;
    submission.insert_refusals(rejections.iter().map(|(&index, error)| match error.get_kind() {
        ProblemKind::PaymentConflict => (index, RefusalReason::PaymentConflict),
        _ => (index, RefusalReason::InvalidPayment),
    }));
    submission.marked_indices.extend(marked_indices);
    // The tags do not show an added address line, but the policy that lists it has passed the payment without it.
    for index in line_match_indices.into_iter().filter(|_| screens_lines) {
        let state = &mut submission.states[index];
        if state.get_policy_version() == policy_version
            && matches!(state.get_outcome(), Some(Outcome::WellFormed { sanctions: true, .. }))
        {
            *state = PaymentState::Refused(RefusalReason::PaymentConflict);
        }
    }
    for (index, state) in submission.states.iter().enumerate() {
        let error = match state.get_refusal_reason() {
            _ if rejections.contains_key(&index) => None,
            Some(RefusalReason::PaymentConflict)
                if submission.lost_key_indices.contains(&index) =>
            {
                Some(BackendError::LostKey)
            }
            Some(RefusalReason::PaymentConflict) => Some(BackendError::Conflict),
            Some(RefusalReason::InvalidPayment) => errors.remove(&index),
            _ => None,
        };
        // The return is new, and may be valid.
        if let Some(error @ BackendError::Unavailable(_)) = error {
            return Err(error.into());
        }
        rejections.extend(error.map(|error| (index, error.into())));
    }
    let matches = Matches { policy_version, by_index: matches };
    Ok(Admission { submission, rejections, matches, payment_ids, is_array, is_incomplete: false })
}

/// Gives each of `payments` that has no error yet the one of [`GatewayBackend::check_references`].
pub(super) async fn apply_reference_checks<B: GatewayBackend>(
    gateway: &Gateway<B>,
    payments: &mut [NewPayment],
) -> Result<(), BackendError> {
    if payments.iter().all(|it| it.original_payment_id.is_none()) {
        return Ok(());
    }
    for (index, error) in gateway.await_backend(gateway.backend.check_references(payments)).await? {
        payments[index].error.get_or_insert(error);
    }
    Ok(())
}

/// Whether `submission` rests only on acceptances, so that a gateway that is not ready may serve it.
fn is_final(Submission { states, .. }: &Submission) -> bool {
    let conflict = PaymentState::Refused(RefusalReason::PaymentConflict);
    !states.is_empty() && states.iter().all(|it| it.get_position().is_some() || *it == conflict)
}

/// Parses and validates `body`. Without a `policy`, payments are valid only as repetitions.
async fn prepare_items<B: GatewayBackend>(
    gateway: &Arc<Gateway<B>>,
    body: Arc<PaymentBody>,
    policy: Option<Arc<Policy>>,
    query: SubmitQuery,
    is_streamed: bool,
) -> Result<ValidatedItems, ApiError> {
    let is_small =
        matches!(&*body, PaymentBody::Json(json) if json.text.len() <= MAX_INLINE_BODY_BYTES);
    let (gateway, encoding) = (gateway.clone(), gateway.backend.get_key_encoding());
    let (state, mut work) = (gateway.clone(), RequestWork::for_body(body.count_bytes()));
    let parse = move || parse_transactions(&state, &body);
    let RecordList { mut records, is_array } =
        if is_small { parse() } else { work.run_step(parse).await? }?;
    let Resolution { errors, marked_indices } =
        restore_items(&gateway, &mut records, |it| it.as_mut().ok()).await?;
    for (index, error) in errors {
        let payment_id =
            records[index].as_ref().map(|it| it.payment_id.clone()).unwrap_or_default();
        records[index] = Err(MalformedPayment { payment_id, error });
    }
    let state = gateway.clone();
    let validate = move |item: Result<PaymentRecord, MalformedPayment>| {
        let payment_id = item.as_ref().map_or_else(|it| &it.payment_id, |it| &it.payment_id);
        let payment_id = (!is_streamed).then(|| payment_id.clone());
        let validate_transaction = |mut record: PaymentRecord| {
            record.allow_larger_size_class |= query.allow_larger_size_class;
            let policy = policy.as_deref();
            let new = validate_payment(&state.config, policy, encoding, &record)?;
            let failed_policy = policy.filter(|policy| policy.has_listed_party(&new.payment));
            let class = failed_policy.and_then(|policy| record.classify_match(policy));
            let is_line_match = failed_policy.is_some_and(|policy| {
                let (matches, is_line) = (record.list_matches(policy), |field: &str| {
                    field.starts_with("other_address_lines")
                });
                !matches.is_empty() && matches.iter().all(|(field, _)| is_line(field))
            });
            Ok((new, class, is_line_match))
        };
        (payment_id, item.map_err(|it| it.error).and_then(validate_transaction))
    };
    let key_times = records.iter().flatten().map(|record| KeyCost::estimate(record).time);
    let (results, key_permit) = if is_small && key_times.sum::<Duration>() <= MAX_INLINE_KEY_TIME {
        (records.into_iter().map(validate).collect(), None)
    } else {
        let results =
            work.map_payments(&gateway.body_reader, records, |it| it.as_ref().ok(), validate);
        results.await.map(|(results, permit)| (results, Some(permit)))?
    };
    let payments = Vec::with_capacity(results.len());
    let mut items =
        ValidatedItems { payments, is_array, marked_indices, key_permit, ..Default::default() };
    for (index, (payment_id, result)) in results.into_iter().enumerate() {
        items.payment_ids.extend(payment_id);
        match result {
            Ok((payment, class, is_line_match)) => {
                items.line_match_indices.extend(is_line_match.then_some(index));
                items.matches.extend(class.map(|class| (index, class)));
                items.indices.push(index);
                items.payments.push(payment);
            }
            Err(error) => drop(items.rejections.insert(index, error)),
        }
    }
    Ok(items)
}

fn parse_transactions<B: GatewayBackend>(
    gateway: &Gateway<B>,
    body: &PaymentBody,
) -> Result<RecordList<Result<PaymentRecord, MalformedPayment>>, ApiError> {
    match body {
        PaymentBody::Json(body) => parse_payments(&body.text),
        PaymentBody::Xml(body) => {
            let records =
                parse_messages(&gateway.config, body, gateway.backend.has_earlier_payments())?;
            Ok(RecordList { records: records.into_iter().map(Ok).collect(), is_array: true })
        }
    }
}

pub(super) fn validate_payment(
    config: &ApiConfig,
    policy: Option<&Policy>,
    encoding: KeyEncoding,
    record: &PaymentRecord,
) -> Result<NewPayment, ApiError> {
    let placeholder_check = record.check_placeholders();
    let allows_larger_class = record.allow_larger_size_class;
    let mut payment = convert_own_payment(config, record)?;
    let fault = PaymentFault::CurrencyWithoutLimits(payment.payment.currency);
    let policy = policy.ok_or(PaymentError::new("currency", fault));
    let size_class = policy.and_then(|policy| {
        policy.select_size_class(
            &payment.payment.to_encoding(encoding),
            config.size_class,
            allows_larger_class,
        )
    });
    payment.payment.size_class = size_class.unwrap_or(config.size_class);
    Ok(NewPayment { error: placeholder_check.and(size_class).err().map(Into::into), ..payment })
}

/// Validates `record` as a payment that this gateway's member sends.
pub(super) fn convert_own_payment(
    config: &ApiConfig,
    record: &PaymentRecord,
) -> Result<NewPayment, ApiError> {
    let payment = record.to_payment(&config.directory.borrow())?;
    check_own_member(config, payment.member)
        .map_err(|detail| Problem::new(ProblemKind::InvalidPayment, detail).with_field("member"))?;
    Ok(NewPayment {
        payment_id: record.payment_id.clone(),
        address_lines: record.address_lines.clone(),
        payment,
        original_payment_id: record.original_payment_id.clone(),
        original_traits: record.derive_original_traits(),
        error: None,
    })
}

/// Fails with the detail of a problem unless `member` runs this gateway.
pub(super) fn check_own_member(config: &ApiConfig, member: MemberId) -> Result<(), String> {
    let describe =
        || format!("member: is not {}, which runs this gateway", config.get_member_name());
    (member == config.member).then_some(()).ok_or_else(describe)
}
