//! The admission of a member's payments.

use curlew_api::{PaymentState, RefusalReason, Wait};
use curlew_follower::LoadedPolicy;
use curlew_messages::maintenance::day::{BarReason, Filing};
use curlew_messages::void::TOMBSTONE_TAG;
use curlew_rules::TransactionKind;
use foldhash::{HashMap, HashMapExt};

use super::{Admission, Admitter, Rejection};
use crate::error::GatewayError;
use crate::reads::Reader;
use crate::reads::lookup::{Attempt, FOREIGN_SHARD_REASON};
use crate::submission::pipeline::MAX_PENDING_COUNT;
use crate::tags::TaggedPayment;

pub(crate) const FUTURE_POSITION_REASON: &str = "as_of exceeds the gateway's next_position";
const UNKNOWN_COUNTERPARTY_REASON: &str =
    "the gateway process lacks the policy version that adds the counterparty";

/// What the admission of one payment does.
pub(crate) struct CheckedPayment {
    pub(crate) state: PaymentState,
    pub(crate) is_queued: bool,
    /// Whether it starts a new attempt after a refusal of the same content.
    pub(crate) follows_refusal: bool,
}

impl CheckedPayment {
    const CONFLICT: Self = Self::from_state(PaymentState::Refused(RefusalReason::PaymentConflict));

    /// Returns the result of a payment that only reports `state`.
    const fn from_state(state: PaymentState) -> Self {
        Self { state, is_queued: false, follows_refusal: false }
    }
}

/// Decides the admission of `payments` with `check`, which gets those whose id no earlier item has bound. The
/// first item with an id that is not rejected binds it: a later one shares its state, or is a conflict.
fn check_items(
    payments: &[TaggedPayment],
    mut check: impl FnMut(&TaggedPayment) -> Result<Result<CheckedPayment, Rejection>, GatewayError>,
) -> Result<Result<Vec<CheckedPayment>, Rejection>, GatewayError> {
    let mut checked: Vec<CheckedPayment> = Vec::with_capacity(payments.len());
    let mut binding_indices = HashMap::with_capacity(payments.len());
    for (index, payment) in payments.iter().enumerate() {
        let first = binding_indices.entry(payment.id_tag).or_insert(index);
        let result = if *first == index || checked[*first].state.is_rejection() {
            *first = index;
            match check(payment)? {
                Ok(result) => result,
                Err(rejection) => return Ok(Err(rejection)),
            }
        } else if payment.matches_content_tag(payments[*first].content_tag) {
            CheckedPayment { is_queued: false, ..checked[*first] }
        } else {
            CheckedPayment::CONFLICT
        };
        checked.push(result);
    }
    Ok(Ok(checked))
}

impl Reader<'_> {
    /// Decides the admission of each of `payments`. It changes nothing.
    pub(crate) fn check_payments(
        &self,
        now_ms: u64,
        payments: &[TaggedPayment],
    ) -> Result<Result<Vec<CheckedPayment>, Rejection>, GatewayError> {
        let policy = match self.ledger.check_admission(now_ms) {
            Ok(policy) => policy,
            Err(reason) => return self.check_repetitions(payments, reason),
        };
        let shards = self.ledger.get_writable_shards();
        let mut pending_count = self.submissions.pending_count();
        check_items(payments, |payment| {
            if !shards.contains(payment.get_shard()) {
                return Ok(Err(Rejection::NotReady(FOREIGN_SHARD_REASON)));
            } else if payment.as_of > self.ledger.next_position() {
                return Ok(Err(Rejection::NotReady(FUTURE_POSITION_REASON)));
            }
            let attempt = self.find_binding_attempt(policy, payment)?;
            Ok(self.check_payment(policy, payment, attempt).and_then(|checked| {
                pending_count += usize::from(checked.is_queued);
                (pending_count <= MAX_PENDING_COUNT).then_some(checked).ok_or(Rejection::Overloaded)
            }))
        })
    }

    /// Returns the latest attempt with the id of `payment`. If that has other content and has freed the id,
    /// it returns the latest attempt with the content of `payment` instead.
    pub(super) fn find_binding_attempt(
        &self,
        loaded: &LoadedPolicy,
        payment: &TaggedPayment,
    ) -> Result<Option<Attempt>, GatewayError> {
        let (policy, date) = (loaded.compiled.policy(), payment.payment.settlement_date);
        // The index has no counterparty, so any member that has lost its eligibility since may be that one.
        let may_be_ineligible = |attempt: &Attempt| {
            policy.eligibilities().iter().any(|it| !it.can_send(date))
                && attempt.ordering.is_some_and(|(_, version)| version < loaded.id.version)
        };
        let frees_id = |attempt: &Attempt| match attempt.state.get_refusal_reason() {
            Some(RefusalReason::Voided) => Ok(false),
            Some(reason) if !reason.is_transient() => Ok(true),
            // Earlier releases wrote no row under the content tag, so other content would erase their refusal.
            Some(_) if may_be_ineligible(attempt) => self
                .ledger
                .index_writer
                .index()
                .get_attempt(payment.get_subject(), attempt.content_tag)
                .map(|row| row.is_some()),
            _ => Ok(false),
        };
        match self.find_attempt(payment)? {
            Some(other) if other.content_tag != payment.content_tag && frees_id(&other)? => {
                let tags = payment.iter_content_tags(self.keys);
                let attempts = tags.map(|tag| {
                    self.find_transaction(payment.get_subject(), tag, payment.payment.kind)
                });
                let attempts = attempts.collect::<Result<Vec<_>, _>>()?.into_iter().flatten();
                let latest = attempts.max_by_key(|it| it.ordering.map_or(u64::MAX, |it| it.0));
                Ok(latest.map(|attempt| Attempt { content_tag: payment.content_tag, ..attempt }))
            }
            attempt => Ok(attempt),
        }
    }

    /// Decides the admission of `payment`. The result of its latest `attempt` takes precedence over any
    /// check against the present policy.
    fn check_payment(
        &self,
        loaded: &LoadedPolicy,
        payment: &TaggedPayment,
        attempt: Option<Attempt>,
    ) -> Result<CheckedPayment, Rejection> {
        let (kind, date) = (payment.payment.kind, payment.payment.settlement_date);
        let policy = loaded.compiled.policy();
        let report = |state| Ok(CheckedPayment::from_state(state));
        let refused = match attempt {
            // A voided id has no content to compare, and gets no further attempt.
            Some(Attempt { content_tag: TOMBSTONE_TAG, state, .. })
            | Some(Attempt {
                state: state @ PaymentState::Refused(RefusalReason::Voided), ..
            }) => {
                return report(state);
            }
            Some(other) if other.content_tag != payment.content_tag => {
                return Ok(CheckedPayment::CONFLICT);
            }
            // No response shows the verdicts of a statement's parts.
            Some(known)
                if kind != TransactionKind::Payment && known.state.get_position().is_some() =>
            {
                return report(known.state);
            }
            Some(known) if known.state.get_refusal_reason().is_none() => {
                return report(known.filter_state(self).map_err(Rejection::NotReady)?);
            }
            attempt => attempt.filter(Attempt::is_refused),
        };
        let calendar = &self.ledger.calendar;
        let is_early = |filing: &Filing| (1..filing.first_position).contains(&payment.as_of);
        let lacks_counterparty = kind == TransactionKind::Payment
            && usize::from(payment.payment.counterparty.0) >= policy.eligibilities().len();
        let admission = match calendar.check_admission(kind, date) {
            // The window moves, so only the ledger's record of this refusal makes it final.
            Err(BarReason::DateOutsideWindow) if kind == TransactionKind::Payment => Ok(()),
            Err(reason) => Err(reason),
            Ok(()) if calendar.get_filing(date).is_some_and(is_early) => {
                Err(BarReason::TotalsNotFixed)
            }
            // The caller knows the counterparty, so a later policy adds it, and a refusal would not be permanent.
            Ok(()) if lacks_counterparty => {
                return Err(Rejection::NotReady(UNKNOWN_COUNTERPARTY_REASON));
            }
            Ok(()) => {
                policy.check_eligibility(&payment.payment).or(Err(BarReason::MemberNotEligible))
            }
        };
        match (refused.filter(|it| !it.is_ordered_before(payment.as_of)), admission) {
            (None, _) if payment.is_repetition_only => {
                report(PaymentState::Refused(RefusalReason::InvalidPayment))
            }
            (_, Err(reason)) => report(PaymentState::Refused(reason.into())),
            (Some(outcome), Ok(())) => report(outcome.state),
            (None, Ok(())) => {
                let (state, follows_refusal) = (PaymentState::Pending, refused.is_some());
                Ok(CheckedPayment { state, is_queued: true, follows_refusal })
            }
        }
    }

    /// Answers `payments` while no new one is admitted, for `reason`. An acceptance is final, so its
    /// repetition needs neither the ledger nor the payment's shard.
    pub(crate) fn check_repetitions(
        &self,
        payments: &[TaggedPayment],
        reason: &'static str,
    ) -> Result<Result<Vec<CheckedPayment>, Rejection>, GatewayError> {
        check_items(payments, |payment| {
            // A later revision can replace an accepted statement.
            let is_final = |attempt: &Attempt| {
                payment.payment.kind == TransactionKind::Payment
                    && attempt.state.get_position().is_some()
                    && (attempt.is_exclusive(self) || attempt.state.satisfies(Wait::Verdict))
            };
            Ok(match self.find_attempt(payment)?.filter(is_final) {
                None => Err(Rejection::NotReady(reason)),
                Some(other) if other.content_tag != payment.content_tag => {
                    Ok(CheckedPayment::CONFLICT)
                }
                Some(Attempt { state, .. }) => Ok(CheckedPayment::from_state(state)),
            })
        })
    }

    /// Whether this process knows no attempt of one of `payments`.
    pub(crate) fn has_unknown_payment(
        &self,
        payments: &[TaggedPayment],
    ) -> Result<bool, GatewayError> {
        payments
            .iter()
            .try_fold(false, |has_any, it| Ok(has_any || self.find_attempt(it)?.is_none()))
    }

    pub(crate) fn has_all_verdicts(
        &self,
        payments: &[TaggedPayment],
    ) -> Result<bool, GatewayError> {
        payments.iter().try_fold(true, |has_all, it| Ok(has_all && self.has_verdict(it.id_tag)?))
    }
}

impl Admitter<'_> {
    /// Admits those of `payments` that are not rejected.
    pub(crate) fn submit_payments(
        &mut self,
        now_ms: u64,
        payments: Vec<TaggedPayment>,
    ) -> Result<Result<Admission, Rejection>, GatewayError> {
        let checked = self.reader().check_payments(now_ms, &payments)?;
        Ok(checked.map(|checked| self.admit_payments(now_ms, payments, checked)))
    }

    /// Admits `payments` as [`Reader::check_payments`] has just decided.
    pub(crate) fn admit_payments(
        &mut self,
        now_ms: u64,
        payments: Vec<TaggedPayment>,
        checked: Vec<CheckedPayment>,
    ) -> Admission {
        let id_tags = payments.iter().map(|payment| payment.id_tag).collect();
        for (payment, &CheckedPayment { state, is_queued, .. }) in
            payments.into_iter().zip(&checked)
        {
            if is_queued {
                self.submissions.payments.pipeline.add_payment(
                    now_ms,
                    payment,
                    &self.ledger.calendar,
                );
            } else if state == PaymentState::Pending {
                self.submissions.payments.pipeline.join_repetition(&payment);
            } else if let Some(position) = state.get_position()
                && !state.satisfies(Wait::Verdict)
                && self.submissions.find_own_batch(position).is_none()
            {
                self.submissions.payments.watched.insert(position, payment.id_tag);
            }
        }
        Admission {
            revisions: Vec::new(),
            id_tags,
            states: checked.iter().map(|it| it.state).collect(),
        }
    }
}
